
## A release that miscomputes

A corrected build diverges from the log of such a release, so no ordinary handoff can replace it.

| Option | Verdict |
| --- | --- |
| Green replays without comparing hashes | Its state would differ from what clients were told |
| A green that has diverged loads the snapshot at `SEAL` | It keeps reloading and diverging before that, so it never has a ready leader |
| Green is created to adopt, and imports only the outcome | Chosen. `SEAL`, `COMMIT`, `ABORT` and their witnesses stay as they are |

The flag is in the approvals, the announcement and the logged plan, each of which keeps its earlier bytes without it. An archive stores only some snapshots,
which the first test on real processes showed by lacking the adopted one, so that one is now always due. An archive skips a difference only up to an adopted
state: skipping to any certified one would hide a wrong build behind gaps.

On a busy machine, `reference.toml` at a fiftieth of its size paused for 2.3 s. The benchmark reported that pause under P8 and P9, and no other violation.
