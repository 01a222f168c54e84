# operations-09: Commands run as root leave files that the service user cannot open

State: fixed.

**Found by** an independent model tester.

**Symptom.** The manual runs its commands as root. After `host install` on a gateway's host, that gateway cannot read its keys at
its next start. After `restore`, no operator starts. `chown -R` on the deployment directory repairs both.

**Cause.** `BundleInstaller` rewrites even unchanged secrets, and `DurableFiles.replaceFile` gives the new file mode 0600 and the
caller as its owner. `restore` also creates its files as the caller. Only `deploy/systemd/install` changes the owner afterwards.

**Fix.** `FileOwners` gives a file that root has created to the owner of its directory. `DurableFiles` applies it before it publishes a file, and keeps
the owner of a file that it replaces. At the end of every command it is applied to `data/`, `snapshots/`, `logs/` and `run/`. It is not applied to all of
`keys/`, because the administrator's keys may belong to root on purpose.

An independent model tester found that the first version missed the pid files, and a gateway's file in `/dev/shm`, which now gets the owner of the data directory.
That version also gave a new deployment, with its secrets, to the owner of the directory around it; now only a deployment whose `lucerna.toml` is another user's counts.
Starting the servers as that user was rejected, because it may be unable to read the build or the JDK.

**Cost.** A command that runs as root in another user's deployment lists those directories once. If it is killed, the owners are set by the next command.

**Tests.** `BundleTest.installationAsRootKeepsTheOwnerOfTheKeys` and `AdministratorCommandTest.restoreAsRootLeavesFilesOfTheServiceUser`. `DeploymentBuilderTest.givesFilesToAnotherUserOnlyInThatUsersDeployment` covers the later finds; the file in `/dev/shm` is gone. All run only as root.
