# fourth-clients-04: the command line expands values that start with `@`

State: fixed.

Found by an independent model tester, on real processes.

**Symptom.** The command line replaces a value `@name` by the content of the file `name` if that exists, and `@@name` by `@name`.

**Cause.** `LucernaCommand` leaves picocli's `expandAtFiles` on.

**Fix.** `LucernaCommand`, the parser of every command and server, turns the expansion off.

**Cost.** Argument files, which the manual never described, no longer work.

**Test.** `ExportCommandTest.keepsALeadingAtSignOfAnArgument`.
