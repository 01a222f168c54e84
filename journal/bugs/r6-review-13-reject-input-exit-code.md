# `reject-input` exits with 0 without a majority

State: fixed.

**Found by** a model reviewer, by reading.

**How it showed.** The command exited with 0 although no majority had signed and no log had changed.

**Cause.** It printed the state and returned.

**Fix.** It exits with 1 and the same message. Its signatures stay. A script that signs on separate hosts must expect that code at the first run.

**Test.** `FatalInputRunbookTest`, in which two runs without a majority now expect 1 in place of 0.
