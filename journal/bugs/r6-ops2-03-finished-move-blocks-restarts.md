# After a finished move, the restart check refuses on the other hosts

State: fixed.

**Found by** a model tester, on real processes. Nothing is lost, and each of the two refusals has a workaround that no message names.

**How it showed.** After a `move-node` of a gateway and a registry replica, every server was `READY`. On the other hosts, `doctor --before-restart` still exited with 1.
And a `move-node` that was interrupted because of a mistyped address refused the right one with "has the TLS key of the old host", also after the `host keygen` that the message asks for.

**Cause.** The last manifest of a move goes only to the moved hosts, so the others keep the version that suspends them, and `LayoutCheck.checkReadyCount` counts no suspended server.
The interrupted command has certified the new host's pending key, which `RemoteProvisioner.checkNewKey` then takes for the old host's. `HostKeys.generateKeys` keeps a pending key.

**Fix.** The restart check counts a server that is ready although this host's manifest suspends it, because no suspended server starts. Only the administrator's commands, which have the latest manifest, leave it out.
A move accepts the key that its own pending attempt has certified, revokes that certificate, and issues one for the right address.

**Cost.** The mistyped host keeps the server's ports reserved.

**Tests.** `LayoutCheckTest.restartIsAllowedAfterAnotherServerHasMoved`, `BundleTest.mistypedAddressOfAMoveCanBeCorrected` and `InterruptedChangeTest.pendingChangeAdmitsOnlyItsCorrectionAndTheMoveOfALostServer`.
