# found-clients-05: two silent gateways keep the SDK from a healthy third

State: fixed.

Found by an independent model tester.

**How it showed.** With two of three gateways paused, 9 of 12 sessions took 6.1 s to reach the third and lost their orders to cancel-on-disconnect. 7 of 12 commands of the command line got no login in 10 s.

**Cause.** The SDK tried one gateway at a time, and waited 4 s for the first and 8 s for the next.

**Fix.** While an attempt has had no `Hello`, the session connects to a further gateway after each half `responseTimeoutMs`, and logs in at the first that answers. It does not while that
gateway greets other sessions of the thread, so a login storm gets no more handshakes. The delay doubles each time that a further gateway wins, so gateways that refuse at once cannot starve a slow one.

**Rejected.** A shorter timeout: it abandons queued handshakes in a login storm.

**Cost.** A session whose handshake takes over 1 s can make more than one, and can end up at another gateway than its first. Each silent gateway still costs 1 s, so with five or more of them a session can miss the cluster's 5 s.

**Test.** `SilentGatewayTest`.
