# lead-diff-ignores-damage: `diff` exits with 0 on damaged data

State: fixed.

A model review suspected it. `diff` compared a log only up to its first damage, skipped a snapshot whose manifest failed its checksum, and read no chunk of two snapshots with
equal manifests. It then reported no difference. Each of these now fails the command and names the damage.

Cost: it reads both snapshots in full. `DiffDamageTest` shows it.
