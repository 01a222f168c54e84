# operations-09: Commands run as root leave files that the service user cannot open

State: open.

**Found by** an independent model tester.

**Symptom.** The manual runs its commands as root. After `host install` on a gateway's host, that gateway cannot read its keys at
its next start. After `restore`, no operator starts. `chown -R` on the deployment directory repairs both.

**Cause.** `BundleInstaller` rewrites even unchanged secrets, and `DurableFiles.replaceFile` gives the new file mode 0600 and the
caller as its owner. `restore` also creates its files as the caller. Only `deploy/systemd/install` changes the owner afterwards.

No fix has been tried yet.

**Test.** `BundleTest.installationAsRootKeepsTheOwnerOfTheKeys` is an expected failure. It runs only as root, and covers `host
install`. The case of `restore` has no test.
