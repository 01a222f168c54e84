# `admin revoke-key` keeps its record after a failure

State: fixed.

A model tester read it from the code. The record precedes the command. It stayed after a refusal, after `UNKNOWN_KEY` for an id that was issued later, and if the repeat of an unknown attempt got `SIGNATURE_REQUIRED`. A restore then revoked a valid key.

**Fix.** Every final failure removes a record that the same command wrote, and `SIGNATURE_REQUIRED` an earlier one too. The record of an unknown outcome stays, because the key may have leaked.

**Cost.** Repeating a program's revocation no longer records it; the gateways have.

**Test.** `RecordedRevocationTest` covers the two rejections. The refusal takes the same path, and has no test of its own.
