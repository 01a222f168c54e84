# new-core-04: declare-lost resumes from before a registered checkpoint

State: fixed.

An independent model tester used the new command on operators whose disks ended before the registered checkpoint. A paid account had
its cash again, the operators stopped at the next epoch end, and the archive followed them, so that `restore` had no source left.

The command consulted nothing. It now asks the registry, and refuses unless a running operator has that checkpoint's snapshot. A
majority saved it, so any majority of true disks has it.

The first version also counted an operator's latest certificate. An operator takes that from the registry, so the check never refused, as a
second tester showed; the unit test's handwritten statuses had hidden it.

The cost: the command needs the registry. `DeclareLostCommandTest` shows the check.
