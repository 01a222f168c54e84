# The lists of revoked keys have no practical bound

State: open.

**Found by** a model reviewer, by reading.

**How it showed.** Owners can revoke millions of keys. Each id stays on the operators' heaps, in one string of `history.toml`, and in the registry's anonymous `GET keychanges`, which holds the tables' lock.

**Cause.** All three keep or return the whole list.

**Possible fix.** Page the response, and store ranges of ids. There was no time to attempt it.

**Test.** `RevokedKeyGrowthTest.oneResponseHasAtMostOnePageOfRevokedKeys`, an expected failure. It covers only the response.
