# A manifest with CRLF line endings gets a misleading error

State: fixed.

**Found by** a model tester.

**How it showed.** The only message was that the file "lacks a valid signature".

**Cause.** The signature covers the exact text.

**Fix.** The error names the line endings. The file is still refused, as earlier releases refuse it.

**Test.** `ManifestTest.namesCrlfLineEndingsAsTheCauseOfAnInvalidSignature`.
