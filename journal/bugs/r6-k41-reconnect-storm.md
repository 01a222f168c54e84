# A reconnect storm takes over 10 s and harms other clients

State: open.

**Found by** a model review of the open bugs.

**How it showed.** See [stall-reconnect-storm](stall-reconnect-storm.md). One run had 1,067 other disconnects, and cancels after 6.8 s. The loss of a site causes such a storm too.

**Cause.** TLS handshakes and logins compete with trading for the CPUs.

**Possible fix.** Pace the logins. There was no time to attempt it.

**Test.** None that is deterministic. It needs the CPU time of tens of thousands of real handshakes, which `storm.toml` measures.
