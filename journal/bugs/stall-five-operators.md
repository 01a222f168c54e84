# stall-five-operators: with five operators, one load thread fell 40 to 49 s behind

State: open.

Seen in two full-size bench runs of 4cf8e2c with five operators, at 150,000 to 200,000 messages a second and with no fault. A third run, with 440,000 accounts and up to 600,000 a second, changed its leader
three times in 2 s and had 7,845 unexpected disconnects.

**Attempt.** `reference.toml` ran with `--set cluster.operators=5`, a warm-up of 20 s and a peak of 75 s, on an idle machine with 32 cores: three times each on 4cf8e2c and on 1aaa2bfd, alternated. No run had the stall,
a refusal, an unanswered request or a violation. The longest send lag was 38 ms. The original workloads are not available, and the run with 440,000 accounts was not repeated.

**Cause.** Unknown.

**Cost.** None: nothing was changed for it.

**Test.** None fails.
