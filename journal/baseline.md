# The baseline against a later commit

The baseline is the first complete version: the tag `baseline`, commit `539c3a463537b0eaf19add7e48759dc21eeceb3e`.
It was compared with `d192eca09f5a4eb0f14a31594dfda679c7441d1b`, 43 commits later.

## Method

```sh
bin/lucerna bench reference.toml --report report.json
```

`reference.toml` is the unmodified reference workload, which is not in this repository: three operators, 120 markets,
16 million resting orders, 60 s epochs, a 30 s warm-up, and 120 s measured at 200,000 messages/s.

The servers and the load generator shared an otherwise idle 32-core AMD EPYC virtual machine (family 25, model 1) with
one virtio disk. Its host had other tenants. The commits alternated, three runs each, and no run was discarded. Each
commit used its own load generator; the later one skips more searches for orders on the wrong side of the oracle price.

## Runs

The columns are in run order. [Benchmarking](../docs/benchmarking.md#the-report) defines the keys. The vCPU wait is the
time that the virtual CPUs waited for the host's during the whole run, set-up included.

| Figure | 1: baseline | 2: `d192eca` | 3: baseline | 4: `d192eca` | 5: baseline | 6: `d192eca` |
| --- | --- | --- | --- | --- | --- | --- |
| `ack_p50_ms` | 1.047 | 1.143 | 1.023 | 0.975 | 0.855 | 0.891 |
| `ack_p99_ms` | 3.375 | 4.047 | 3.663 | 2.335 | 2.239 | 2.047 |
| `ack_p999_ms` | 8.959 | 8.767 | 9.343 | 5.599 | 6.271 | 5.439 |
| `ack_max_ms` | 45.311 | 77.311 | 33.791 | 31.615 | 27.647 | 40.703 |
| `worst_second_p99_ms` | 25.855 | 20.351 | 20.223 | 8.575 | 11.519 | 15.231 |
| `checkpoint_p99_ms` | 6.239 | 5.823 | 6.431 | 3.999 | 6.111 | 3.455 |
| `outside_checkpoint_p99_ms` | 2.351 | 3.695 | 2.287 | 2.111 | 1.863 | 1.927 |
| `max_ack_gap_ms` | 6.4 | 8.5 | 16.2 | 6.7 | 6.7 | 6.7 |
| `send_lag_p99_ms` | 0.182 | 0.214 | 0.166 | 0.173 | 0.139 | 0.134 |
| `checkpoint_stall_max_ms` | 0.290 | 0.248 | 0.361 | 0.264 | 0.197 | 0.225 |
| `full_feed_p99_ms` | 3.615 | 4.383 | 3.135 | 3.343 | 3.055 | 2.975 |
| `read_p99_ms` | 2.847 | 3.871 | 2.943 | 2.127 | 2.039 | 1.879 |
| `state_bytes`, in millions | 2,621.2 | 2,621.6 | 2,621.3 | 2,621.1 | 2,621.3 | 2,621.4 |
| vCPU wait, s | 12.36 | 70.25 | 18.90 | 3.13 | 1.95 | 0.80 |

Every run acknowledged 200,054 messages/s from 40,300 sessions, with none refused or unanswered, registered two
checkpoints, and had no violation. **Every run missed the bounds on p99 (2 ms) and p99.9 (5 ms)**, and no other bound.

## Result

| Median (range), ms | Baseline | `d192eca` | Ratio of medians |
| --- | --- | --- | --- |
| `ack_p99_ms` | 3.375 (2.239 to 3.663) | 2.335 (2.047 to 4.047) | 0.69 |
| `checkpoint_p99_ms` | 6.239 (6.111 to 6.431) | 3.999 (3.455 to 5.823) | 0.64 |

The ratio of the median p99s is 0.69, but **these runs do not establish a gain in overall p99**. The later commit's
median is inside the baseline's range, and sorting the six runs by p99 gives the same order as sorting them by vCPU wait.
The p99 during checkpoints was lower in every run of the later commit than in any run of the baseline.
