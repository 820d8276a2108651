# Baseline

The tag `baseline` is commit `f30eef63d584619bc04bdddf0ba8c8dc5406db69`, the first on which the full storm completed with 300
equal state hashes. Later versions are timed against it with the commands below, which
[docs/benchmarks.md](../docs/benchmarks.md) explains. It is not the first working engine: that one needed 15.4 s for the
`typing` merge, before the bulk merge was added.

Unless noted, each cell gives three runs, in order, of a release build on an otherwise idle 32-core AMD EPYC VM, with
recorded keystrokes.

## Storm

300 replicas upload 15,000,000 deltas (28,720 runs, 42.3M characters, 14.6 MB) to a thread of 5,001,401 deltas (12,997 runs,
16.1M characters, 3.1 MB).

| `cdg-bench storm` | One machine, 3 state hashes compared | Separate machines (two runs) |
| --- | --- | --- |
| Rejoin p50, s | 49.9, 41.0, 43.6 | 8.3, 7.9 |
| Rejoin p99, s | 51.2, 41.6, 44.2 | 11.3, 11.2 |
| Acknowledgement p99, ms | 2,152, 1,322, 798 | 1,630, 2,351 |
| Replica CPU to sync, p50, ms | 279, 109, 115 | 484, 396 |
| Replica CPU to merge and read, p50, ms | 5,051, 4,054, 4,303 | 4,909, 4,717 |
| Replica peak memory, MiB | 288, 298, 302 | 356, 340 |
| Node peak memory, MiB | 270, 303, 320 | not recorded |
| Upload ratio | 1.02 | 1.02 |

The separate machines were 3 nodes and 38 replica machines of 8 cores each, with TLS and without link-time optimization.
On one machine the rooflines were 0.5 s for loopback, 1.2 to 2.4 s for the disk and 2.2 s for decoding: the merge took over
90% of the rejoin.

## Merge, one core

| `cdg-bench merge` | Time, ms | Peak memory, MiB |
| --- | --- | --- |
| `--profile typing` | 1,021, 1,041, 1,077 | 246 |
| `--profile clamped` | 985, 976, 1,019 | 274 |
| `--profile one-file` | 1,025, 1,019, 1,127 | 622 |
| `--profile scattered --replicas 100 --deltas 20000` | 516, 498, 540 | 170 |
| `--trace` S1 | 5.5, 5.3, 8.2 | 18 |
| S2 | 11.5, 14.3, 12.9 | 22 |
| S3 | 21.5, 13.8, 20.4 | 30 |
| C1 | 123, 93, 88 | 80 |
| C2 | 175, 124, 175 | 88 |
| A1 | 20.5, 20.0, 18.5 | 30 |
| git-makefile | 10.7, 15.8, 15.4 | 34 |

## Deep thread

| `cdg-bench deep-thread --samples 30` | p50, ms | Maximum, ms |
| --- | --- | --- |
| Open all files 2M deltas back | 99, 101, 123 | 136, 159, 167 |
| The same, cold page cache (6 samples) | 121, 137, 126 | 138, 171, 141 |
| The same, with provenance (6 samples) | 251, 294, 321 | 268, 359, 383 |
| The same, store filled by `sync` | 97, 107, 135 | 155, 164, 163 |
| The same, as `sync` returns (1 sample) | 315, 325, 430 | |
| Merge an old keystroke | 17, 18, 18 | 53, 58, 77 |
| Blame, new process | 15, 12, 16 | 62, 64, 65 |
| Blame, warm | 0.31, 0.27, 0.29 | 6.7, 6.3, 5.9 |

The store took 17.0 MB. `is_ancestor` p99 was 0.19, 0.20 and 0.29 µs, and 0.55, 0.57 and 0.67 µs at ten times the history.
Opening a version just as `sync` returns missed the 300 ms limit.

## Everyday

| `cdg-bench everyday --samples 50 --failovers 1` | p50, ms | p99, ms |
| --- | --- | --- |
| Subagent start, as a branch | 0.6, 0.6, 1.0 | 1.1, 1.3, 1.3 |
| Subagent start, new process | 10, 10, 14 | 14, 14, 17 |
| Subagent start, empty store (5 samples) | 64, 73, 106 | 101, 75, 107 |
| Merge-back | 3.3, 3.2, 4.7 | 55, 45, 63 |
| Save to peer | 1.6, 1.6, 1.9 | 8, 12, 13 |
| Failover after a crash (1 sample) | 114, 198, 137 | |
| Failover after a pause (1 sample) | 1,856, 1,997, 1,917 | |

A keystroke took 12 bytes. A handshake took 58 bytes up and 7 down, or 160 and 27 with a redirect.
