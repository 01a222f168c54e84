# A reconnect storm takes over 10 s and harms other clients

State: open.

**Found by** a model review of the open bugs.

**How it showed.** See [stall-reconnect-storm](stall-reconnect-storm.md). One run had 1,067 other disconnects, and cancels after 6.8 s. The loss of a site causes such a storm too.

**Cause.** TLS handshakes and logins compete with trading for the CPUs.

**Possible fix.** Pace the logins. There was no time to attempt it.

**Test.** None that is deterministic. It needs the CPU time of tens of thousands of real handshakes, which `storm.toml` measures.
The simulator has no TLS, and its work takes no time. A test there would fail only through a CPU wait that it injects itself, and pacing the logins would not make it pass.
A test that counts admitted handshakes would assert one untried fix, not the promise.
