# third-tools-01: after two upgrades on the same hosts, a reboot starts retired operators on the ports of the active ones

State: fixed.

**Found by** an independent model tester.

**Symptom.** With a mock of `systemctl`, all 10 reboots lost an active operator, and 3 the majority.

**Cause.** The installation enabled a service for each generation, and nothing disabled it. Every second generation has the same ports.

**Fix.** `deploy/systemd/install` removes the services of each generation that the bundle marks as retired. Ports are reused only after a retirement, so the bundle that reuses them has that mark. The manual disables the services at once.

**Cost.** None.

**Test.** `install.test.js`: "removes the services of retired operators".
