# fourth-clients-04: the command line expands values that start with `@`

State: open.

Found by an independent model tester, on real processes.

**Symptom.** The command line replaces a value `@name` by the content of the file `name` if that exists, and `@@name` by `@name`.

**Cause.** `LucernaCommand` leaves picocli's `expandAtFiles` on.

**No fix was tried.**

**Test.** `ExportCommandTest.keepsALeadingAtSignOfAnArgument`, an expected failure.
