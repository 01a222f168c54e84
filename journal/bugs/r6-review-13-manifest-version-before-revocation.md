# A registry replica reports a manifest before it applies its revocations

State: open.

**Found by** a model reviewer, by reading.

**How it showed.** It has not been seen in a run. `move-node` can go on up to 500 ms before the replica's links refuse the revoked certificate.

**Cause.** The gauge in `RegistryCommand` has a `ManifestReloader` of its own.

**Possible fix.** Report the version that the links have applied, as the operators do. There was no time to attempt it.

**Test.** None. Only the running command has that gauge.
