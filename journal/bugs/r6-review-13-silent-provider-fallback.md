# The slower Ed25519 provider is used without a message

State: fixed.

**Found by** a model reviewer, by reading.

**How it showed.** If Corretto did not load, a verification took about 1,000 µs in place of 50, and nothing was logged.

**Cause.** `Ed25519Provider` discarded the loading error.

**Fix.** It logs one warning with that error, in the command line too. The fallback stays as slow, and a verification costs the same tokens.

**Test.** None, because the provider is chosen once for each JVM.
