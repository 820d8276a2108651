# What the bug fixes after 0.4.0 cost

## Problem

The fixes add work to frequent paths. A store verifies its log at each fsync, a full scan keeps an inventory of ignored directories, a scan with removals
reads `/proc`, and the merge rules changed. None of that had been timed.

| Result | Evidence |
| --- | --- |
| **The storm may be acknowledged later** | The median p99 is 2.5 s instead of 0.9 s. All three runs miss the target of 1 s, against one before. The ranges overlap, and the worst run of each build took 2.9 s. [Five more rounds](#five-more-rounds-of-the-storm) did not reproduce this: 1.4 s instead of 1.7 s |
| Its rejoin is unchanged | The median p99 is 23.1 s instead of 23.0 s. Both miss the target of 8 s |
| Beside large ignored directories, prompt and `Bash` hooks take about 3 ms more | 19 to 22% by median without a watcher. Without those directories, their medians fell by 6 to 7%. The ranges overlap |
| The first blame after a session may be slower | 504 ms instead of 300 with 1,000 files, but no slower with 20,000. The ranges overlap |
| A save takes about 6% longer, and pipelined saves are 8% fewer | By median. The ranges overlap |
| Merges and forks are unchanged | The medians are within 10%, or lower |

Three runs on this machine cannot resolve small differences: the second round of *before* is slower than the other two in most rows outside the storm.
Some p99s of hooks rose by over 25% and others fell. No difference was profiled or attributed to a commit.

## Method

*Before* is b3e5ee14 and *after* is 14b7af98; a later commit ran [only the storm](#five-more-rounds-of-the-storm). Release builds ran alternately, in three rounds without a warm-up, on a virtual machine with
32 AMD EPYC cores and 128 GiB that ran nothing else. Each commit ran its own `cdg-bench` and generated its own input from the recorded traces. The benchmarks' source is the same in both.

**The physical host was busy at first.** The CPUs waited for it for 34, 27 and 0.7 s in the rounds of *before*, and for 843, 0.9 and 1.4 s in those of *after*.
So only the third pair was quiet on both sides.

```sh
cdg demo --exit
cdg-bench local-store --seed 7919 --saves 1000 --keystrokes 50000

# These ran at once, on separate cores and one disk, beside a one-node cluster that was not pinned.
taskset -c 24-27 cdg-bench forks --forks 300 --seed 7919
taskset -c 28-29 cdg-bench merge --replicas 100 --deltas 20000 --seed 7919
taskset -c 30-31 cdg-bench storm --profile typing --scale 0.03 --seed 7919 --server "$CDG_SERVER"    # input for the index; about 3 s
taskset -c "$FOUR_CORES" scripts/benchmark-worktree --files COUNT [--watch]                          # six variants, changed as below

cdg-bench storm --profile typing --seed 7919 --input FILE --state-hashes 8    # alone; FILE was generated earlier
```

A wrapper, which is not in the repository, ran the steps of `scripts/benchmark-worktree` with these changes:

- The seed is 7919, a session has 50 prompts instead of 100, the watcher has 5 s to start, and there is one `cdg init`.
- The ignored files are in `node_modules`, `target` and `.venv`, each with 1,000 directories of 20 files.
- After the session, ten files are removed, each followed by a timed `cdg status` and a check that `cdg show` fails for it. Ten more `cdg status` follow.
  The watcher has stopped by then, so in the `--watch` variants it ran beside no removal, and beside only 3 of the 13 samples of `cdg status`.
- Only the variants without a watcher run worktrees, forks and syncs, and only those with 1,000 files run the large inputs.
- A first sync to the one-node cluster is followed by ten timed ones. Only their exit status was checked.

The demo succeeded in all six runs, and every benchmark below passed its checks. In the storm, all 300 replicas verified their text and provenance, and 8 their state hash.
The model checked all ten files of `forks`.

Tables list every run in order, in milliseconds unless they say otherwise.

## `typing` storm of 300 replicas

| Figure | Before | After | Ratio of medians |
| --- | --- | --- | --- |
| Rejoin, p50 | 27,659, 13,193, 18,825 | 24,423, 18,752, 19,531 | 1.04 |
| Rejoin, p99 | 36,435, 17,151, 22,978 | 39,823, 22,854, 23,128 | 1.01 |
| **Acknowledged, p50** | 2,153, 403, 283 | 551, 622, 487 | 1.37 |
| **Acknowledged, p99** | 2,888, 869, 615 | 2,473, 2,888, 1,019 | 2.85 |
| A replica's CPU time, p50 | 2,510, 1,040, 1,150 | 1,270, 1,140, 1,180 | 1.03 |
| A replica's peak memory, p50, MiB | 341, 343, 342 | 334, 363, 358 | 1.05 |

## Five more rounds of the storm

**The slower acknowledgements did not reproduce, but the runs vary too much to exclude a regression.** The p99 ranges from 0.6 to 4.8 s before, and from 0.7 to 4.3 s after.
Each build misses the target of 1 s in three of five runs.

Here *after* is 841ea453. Release builds ran alternately, *before* first and without a warm-up, on a fresh virtual machine with 32 AMD EPYC cores and 128 GiB
that ran nothing else. Its physical host was shared. All ten runs passed their checks.

```sh
# In each checkout, with the recorded traces in CDG_TRACE_DIR. Only the last command is repeated.
cargo build --release --locked
target/release/cdg-bench storm --profile typing --seed 7919 --input storm.input --generate-only
target/release/cdg-bench storm --profile typing --seed 7919 --input storm.input --state-hashes 8
```

| Figure | Before | After | Ratio of medians |
| --- | --- | --- | --- |
| **Acknowledged, p99** | 4,845, 604, 796, 1,700, 3,893 | 877, 3,647, 1,392, 4,346, 702 | 0.82 |
| Acknowledged, p50 | 2,087, 261, 366, 1,274, 719 | 399, 447, 1,149, 689, 336 | 0.62 |
| Acknowledged, maximum | 5,133, 636, 4,859, 6,695, 4,338 | 935, 3,740, 1,503, 5,372, 717 | 0.31 |
| Rejoin, p50 | 27,439, 21,129, 21,015, 23,140, 19,669 | 19,712, 16,016, 19,739, 19,920, 19,549 | 0.93 |
| Rejoin, p99 | 36,055, 24,962, 25,427, 27,209, 24,849 | 23,820, 20,472, 24,778, 26,452, 25,474 | 0.97 |
| A replica's CPU time, p50 | 2,600, 1,200, 1,200, 1,180, 1,140 | 1,180, 1,170, 1,170, 1,200, 1,170 | 0.98 |
| A replica's peak memory, p50, MiB | 341, 345, 347, 343, 347 | 354, 345, 347, 346, 352 | 1.01 |
| The CPUs' wait for the physical host, s | 23.2, 23.4, 15.3, 19.1, 4.7 | 16.3, 15.4, 58.4, 10.2, 10.1 | 0.81 |

The machine's first run, of *before*, used twice the CPU time per replica. Without the first pair, the median acknowledgement p99 is 1.2 s before and 2.5 s after,
so the direction depends on that pair. The run with the least wait for the physical host still had a p99 of 3.9 s. The variation was not profiled.

## Local store

| Figure | Before | After | Ratio of medians |
| --- | --- | --- | --- |
| One writer: a save, p50 | 0.397, 0.47, 0.399 | 0.493, 0.424, 0.418 | 1.06 |
| The same, p99 | 0.635, 0.946, 0.638 | 0.786, 0.593, 0.648 | 1.02 |
| Its saves/s | 2,350, 1,992, 2,370 | 1,916, 2,264, 2,252 | 0.96 |
| 20 writers: a save, p50 | 2.12, 3.73, 2.04 | 2.2, 2.02, 2.19 | 1.03 |
| The same, p99 | 12.7, 23.1, 13.7 | 13.4, 12.5, 14.7 | 0.98 |
| Their saves/s | 6,810, 3,797, 6,864 | 6,460, 7,024, 6,301 | 0.95 |
| A download into one store, p50 | 13.7, 21.6, 16.8 | 20.2, 16.1, 19.6 | 1.17 |
| A save during a download, p99 | 7.99, 15.2, 8.51 | 11.8, 7.9, 8.55 | 1.00 |
| Pipelined saves/s | 19,655, 14,013, 19,555 | 18,064, 20,091, 17,554 | 0.92 |
| Starting a process, p50 | 5.88, 7.13, 5.77 | 7.39, 5.83, 6.71 | 1.14 |

## Merges and forks

| Figure | Before | After | Ratio of medians |
| --- | --- | --- | --- |
| `merge`, one thread | 124, 145, 100 | 127, 111, 101 | 0.90 |
| `merge`, two threads | 77.4, 96.2, 68.2 | 78.9, 71.2, 68.3 | 0.92 |
| A fork with its merge and sync, p50 | 10.2, 13.3, 9.05 | 10.7, 9.38, 9.48 | 0.93 |
| The same, p99 | 37.7, 44.6, 34.8 | 43.5, 32.3, 28.3 | 0.86 |
| Its merge alone, p50 | 6.52, 8.48, 5.71 | 6.71, 6.02, 5.79 | 0.92 |
| Its CPU time, p50 | 15.9, 19.6, 13.8 | 16.5, 15, 14.5 | 0.94 |
| The last 20 forks, p50 | 11.5, 17, 12.1 | 12.5, 10.9, 12.9 | 1.03 |
| First page of conflicts | 213, 182, 188 | 175, 205, 183 | 0.97 |

## Working directories

Medians, unless a row says p99, which is the second slowest of 100 samples. `cdg init` and the first blame are single samples, and they overlap with the other variants' setup.

### 1,000 files

| Figure | Before | After | Ratio of medians |
| --- | --- | --- | --- |
| `cdg init` | 191, 351, 198 | 256, 177, 248 | 1.25 |
| Prompt hook | 16.3, 21.2, 14.3 | 17.6, 14.6, 15.2 | 0.93 |
| `Edit` hook | 12.6, 16.3, 10.8 | 13.4, 11.2, 11.3 | 0.90 |
| `Bash` hook | 15.9, 21.1, 14.3 | 17, 15, 14.6 | 0.94 |
| `Write` hook | 12.9, 17, 11.1 | 14.2, 11.9, 11.9 | 0.92 |
| `cdg status` | 26.2, 28.4, 20.5 | 28.6, 21.6, 21.5 | 0.82 |
| `cdg status` after a removal | 61.1, 62.9, 62.6 | 69.1, 59.6, 64.9 | 1.04 |
| `cdg blame` | 22, 25, 18.6 | 21.8, 18.7, 18.8 | 0.85 |
| First blame after 150 calls | 297, 572, 300 | 545, 318, 504 | 1.68 |
| Hook in a new worktree | 38.1, 47.2, 33.5 | 40.3, 30, 39.6 | 1.04 |
| `cdg fork` | 269, 405, 254 | 282, 220, 247 | 0.92 |
| `cdg merge` | 74.5, 98.4, 77.2 | 86, 67.3, 79.6 | 1.03 |
| `cdg sync` of one edit | 137, 164, 138 | 134, 139, 132 | 0.97 |
| Hook of a 13 MB `Write` | 160, 212, 147 | 177, 146, 150 | 0.94 |
| `cdg status` after rewriting a 5 MB line | 666, 665, 499 | 484, 486, 494 | 0.73 |
| `Edit` hook, p99 | 40.3, 23.5, 16.3 | 86.9, 45.2, 17.6 | 1.92 |
| `Bash` hook, p99 | 51.6, 39.6, 18.8 | 50.8, 49, 41.7 | 1.24 |

### 1,000 files, with `--watch`

| Figure | Before | After | Ratio of medians |
| --- | --- | --- | --- |
| `cdg init` | 248, 350, 198 | 252, 215, 218 | 0.88 |
| Prompt hook | 14.1, 18.9, 13.9 | 16, 13.9, 14.8 | 1.05 |
| `Edit` hook | 13, 16.8, 12.1 | 14.3, 12, 13.3 | 1.02 |
| `Bash` hook | 14.1, 17.4, 13.8 | 16, 13.7, 14.8 | 1.05 |
| `Write` hook | 13.3, 16.9, 12.3 | 15, 13.3, 14.4 | 1.08 |
| `cdg status` | 27.9, 29.4, 26.8 | 29.3, 21.1, 27.6 | 0.99 |
| `cdg status` after a removal | 58.7, 70.3, 57.2 | 67, 61.1, 67.3 | 1.14 |
| `cdg blame` | 19.8, 25.6, 20.4 | 25.4, 19.4, 19 | 0.95 |
| First blame after 150 calls | 47.7, 63.9, 40.7 | 43.5, 42.1, 48.3 | 0.91 |
| `Edit` hook, p99 | 23.7, 62.5, 43.8 | 58.8, 23.6, 60.2 | 1.34 |
| `Bash` hook, p99 | 23.7, 91.8, 59.9 | 88.5, 21.6, 53.3 | 0.89 |

### 20,000 files

| Figure | Before | After | Ratio of medians |
| --- | --- | --- | --- |
| `cdg init` | 824, 1,172, 913 | 1,065, 919, 971 | 1.06 |
| Prompt hook | 32.8, 43.1, 30.9 | 37.4, 31, 32.2 | 0.98 |
| `Edit` hook | 12.5, 15.9, 11.7 | 14, 11.5, 12 | 0.96 |
| `Bash` hook | 33.6, 41.4, 32 | 37.1, 30.7, 33.4 | 0.99 |
| `Write` hook | 12.6, 16.7, 12 | 14.8, 11.7, 12.3 | 0.98 |
| `cdg status` | 45.2, 60.6, 44.4 | 49, 44.6, 52.7 | 1.08 |
| `cdg status` after a removal | 75.2, 92.2, 70.8 | 88, 81.6, 80.2 | 1.09 |
| `cdg blame` | 40.7, 63.3, 43.2 | 54.3, 47.4, 44.6 | 1.10 |
| First blame after 150 calls | 344, 448, 383 | 365, 324, 356 | 0.93 |
| Hook in a new worktree | 54, 62.1, 52 | 61.6, 51.2, 48.9 | 0.95 |
| `cdg fork` | 1,737, 2,568, 1,776 | 1,995, 1,688, 1,669 | 0.95 |
| `cdg merge` | 129, 203, 148 | 154, 145, 147 | 0.99 |
| `cdg sync` of one edit | 215, 306, 225 | 236, 225, 246 | 1.05 |
| `Edit` hook, p99 | 16.2, 22.7, 16.6 | 19.1, 16.1, 19.1 | 1.15 |
| `Bash` hook, p99 | 44.3, 55.9, 42.9 | 49, 39.1, 44.1 | 1.00 |

### 20,000 files, with `--watch`

| Figure | Before | After | Ratio of medians |
| --- | --- | --- | --- |
| `cdg init` | 965, 1,131, 888 | 1,010, 857, 1,065 | 1.05 |
| Prompt hook | 14.6, 16.7, 13.3 | 14.4, 14.4, 16.1 | 0.99 |
| `Edit` hook | 11.5, 14.4, 11 | 13.2, 12, 13.2 | 1.15 |
| `Bash` hook | 14.9, 15.9, 13 | 14.8, 15.2, 16 | 1.02 |
| `Write` hook | 12.1, 15, 12.5 | 14.1, 12.8, 13.9 | 1.11 |
| `cdg status` | 54.9, 62.7, 45.8 | 44.3, 44.6, 48.6 | 0.81 |
| `cdg status` after a removal | 83.4, 94.9, 79.9 | 83.6, 71.3, 82.4 | 0.99 |
| `cdg blame` | 52.9, 63.6, 47 | 46.3, 45.1, 46.3 | 0.88 |
| First blame after 150 calls | 74.4, 103, 62.1 | 92.9, 72.4, 56.8 | 0.97 |
| `Edit` hook, p99 | 18.6, 19.8, 16.9 | 20.5, 20.7, 17.1 | 1.10 |
| `Bash` hook, p99 | 22.8, 22.3, 20.5 | 19.9, 23, 24.1 | 1.03 |

### 1,000 files and 60,000 ignored files

| Figure | Before | After | Ratio of medians |
| --- | --- | --- | --- |
| `cdg init` | 184, 231, 197 | 246, 198, 230 | 1.17 |
| Prompt hook | 15.7, 21.9, 13.9 | 20.9, 16.7, 19.1 | 1.22 |
| `Edit` hook | 12.2, 16.3, 10.8 | 13.9, 11.8, 13.5 | 1.11 |
| `Bash` hook | 16.6, 22.8, 14.9 | 20.8, 17.7, 19.8 | 1.19 |
| `Write` hook | 12.8, 17, 10.7 | 14.7, 12.2, 13.7 | 1.07 |
| `cdg status` | 26.4, 28.3, 21.6 | 31, 23.1, 29.9 | 1.13 |
| `cdg status` after a removal | 60.2, 71, 54.7 | 69, 65.1, 63.2 | 1.08 |
| `cdg blame` | 22.1, 25.6, 18.7 | 26.7, 25, 25.4 | 1.15 |
| First blame after 150 calls | 542, 660, 485 | 613, 529, 736 | 1.13 |
| Hook in a new worktree | 41.2, 51.3, 31.9 | 48.1, 36.7, 46 | 1.12 |
| `cdg fork` | 241, 286, 257 | 273, 222, 239 | 0.93 |
| `cdg merge` | 97.2, 97.7, 87.2 | 107, 81.4, 93.2 | 0.96 |
| `cdg sync` of one edit | 122, 175, 127 | 146, 122, 125 | 0.98 |
| Hook of a 13 MB `Write` | 156, 197, 160 | 172, 166, 167 | 1.04 |
| `cdg status` after rewriting a 5 MB line | 541, 688, 444 | 687, 451, 507 | 0.94 |
| `Edit` hook, p99 | 26.4, 32.4, 26.6 | 22.3, 22.4, 50.4 | 0.84 |
| `Bash` hook, p99 | 26.1, 40.6, 26.2 | 40.1, 27.4, 33 | 1.26 |

### 1,000 files and 60,000 ignored files, with `--watch`

| Figure | Before | After | Ratio of medians |
| --- | --- | --- | --- |
| `cdg init` | 185, 230, 199 | 246, 198, 230 | 1.16 |
| Prompt hook | 15.2, 16.9, 13.3 | 18.3, 15.3, 16.7 | 1.10 |
| `Edit` hook | 13.6, 15, 11.8 | 14.1, 12.4, 12.8 | 0.94 |
| `Bash` hook | 15.9, 18.6, 14.9 | 19.7, 16.6, 17.4 | 1.09 |
| `Write` hook | 13.6, 16.1, 11.9 | 14.9, 12.4, 13.9 | 1.02 |
| `cdg status` | 21.1, 29, 23.3 | 33.7, 23.1, 23.2 | 1.00 |
| `cdg status` after a removal | 62.8, 67.2, 58.3 | 72.6, 62.5, 63.9 | 1.02 |
| `cdg blame` | 19.4, 27.3, 19.4 | 27.6, 20.3, 20.6 | 1.06 |
| First blame after 150 calls | 250, 365, 233 | 308, 274, 236 | 1.10 |
| `Edit` hook, p99 | 22.5, 25.6, 23.8 | 22.3, 26.3, 18.3 | 0.94 |
| `Bash` hook, p99 | 28, 30.5, 28.3 | 47.2, 28.8, 26.4 | 1.02 |

## Not measured

- **The index worker's CPU time.** The step that waited for the index failed in all six runs, because the wrapper gave `cdg search` a `--project` option, which that command rejects.
- **Archiving a backlog**, which now reads each object back.
- Reading `/proc` on a machine with thousands of processes or descriptors.
- The `mixed` storm, the fleet, several machines, and a store of 1M keystrokes.
