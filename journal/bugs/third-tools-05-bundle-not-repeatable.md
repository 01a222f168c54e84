# third-tools-05: `lucerna bundle` cannot be repeated

State: fixed.

**Found by** an independent model tester.

**Symptom.** After a kill between the certificate and the pinned key, every repeat revoked the old key and still pinned it. A repeat of `--registry-mirror` moved the mirror's ports.

**Cause.** The pin was written only with a new certificate. The mirror's own ports counted as used.

**Fix.** Each run writes the pin, and a mirror that stays on its host keeps its ports.

**Cost.** None.

**Test.** `BundleTest.repeatedKeyChangeWritesAMissingPin`, `repeatedAdditionOfTheMirrorKeepsItsPorts`.
