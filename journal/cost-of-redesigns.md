# What the redesigns after 0.3.1 cost

## Problem

The split of the host, [the admission controller and download scheduler](storm-admission.md), restart markers, the host's check for secrets, the
cluster version, leases, revivals and the libraries for rate limits and metrics had not been timed as real processes on a quiet machine. Runs on an
overloaded one suggested that `mixed` storms were acknowledged 2 to 3 times later than before.

**That guess was wrong.** The one loss that repeated is the latency of other threads in a storm's worst second: a median of 133 ms instead of 98
during `typing`, and 336 instead of 299 during `mixed`. The commit that causes it was not identified.

## Method

Release builds ran alternately on a quiet machine with 32 AMD EPYC cores, in two sets of three rounds without a warm-up. *Before* is 0.3.1
(34cf3d9). *After* is ed9963f2 in the first set and 3c06c10d in the second, which repeated only `typing` and the fleet, and added the review.
Each commit ran its own `cdg-bench` and generated its own input. The storm and merge workloads and both scripts have the same source in
34cf3d9 and ed9963f2, and the bytes that a storm's replicas sent agree within 1%.

```sh
cdg-bench storm --scale 0.3 --profile PROFILE --input FILE --state-hashes 32    # 90 replicas x 50,000 deltas, 3 nodes
scripts/benchmark-fleet --node-cores 6 --workers 4 --connect-s 12 --warm-up-s 3 --duration-s 6
cdg-bench merge --trace TRACE --repeats 7
scripts/benchmark-worktree --files 5000

# Beside other threads, on a new `cdg cluster up --nodes 3`. The fleet lasts 2 to 3 s longer than the storm took alone.
cdg-bench fleet --server "$NODES" --threads 400 --uploads-per-second 4000 --workers 2 --beside-thread bench/storm \
    --start-at $((START - 3)) --warm-up-s 3 --duration-s "$DURATION" &
cdg-bench storm --server "$NODES" --scale 0.3 --profile PROFILE --input FILE --thread bench/storm --start-at "$START" --state-hashes 8
```

Every run passed its benchmark's checks. Replicas, nodes and the load generator share the cores and one disk, and loopback is not a bottleneck.
So the storms say nothing about a saturated link or about 300 replicas. The machine is virtual: in the first set its CPUs waited for the host's for
3 to 12 s in a round of *before* and 9 to 20 s in one of *after*, of about 1,600 CPU seconds.

Tables list every run in order, in milliseconds unless they say otherwise. A semicolon separates the sets.

## `mixed` storm

| Figure | Before | After |
| --- | --- | --- |
| Acknowledged, p50 | 853, 938, 796 | 898, 919, 879 |
| Acknowledged, p99 | 1,982, 2,318, 1,525 | 1,325, 1,610, 1,765 |
| Ready, p99 | 7,616, 6,365, 5,622 | 4,780, 4,903, 6,323 |
| Rejoin, p99 | 8,265, 7,828, 7,216 | 4,788, 5,233, 8,985 |
| A replica's CPU time, p50 | 1,880, 1,470, 1,300 | 1,460, 1,440, 1,520 |
| The nodes' CPU time, s | 10.9, 10.3, 9.0 | 9.8, 10.9, 10.8 |
| Preparation of the stores, s | 10.9, 12.9, 11.8 | 13.0, 13.7, 13.8 |
| Beside other threads: acknowledged, p99 | 1,316, 1,637, 1,756 | 1,528, 1,866, 1,482 |
| Ready, p99 | 4,425, 4,861, 4,531 | 4,404, 4,487, 5,153 |
| Rejoin, p99 | 4,487, 4,891, 4,735 | 4,543, 4,761, 5,207 |
| **Their p99 in the worst second** | 311, 274, 299 | 324, 356, 336 |
| The same in the storm's shard | 324, 225, 270 | 238, 315, 231 |
| The generator's lag, p99 | 104, 108, 96 | 80, 178, 88 |

The storm alone ran first in each round, and four of its six rejoins took over 7 s, against at most 5.2 s in the storm that followed. The cause
was not investigated, so its lower median is no evidence of a gain. Preparation, which commits each save singly, is longer in all three rounds; it was not profiled.

## `typing` storm

Ready and rejoin differ by at most 1 ms at p99.

| Figure | Before | After |
| --- | --- | --- |
| Acknowledged, p50 | 107, 107, 91; 115, 101, 127 | 80, 59, 106; 95, 108, 106 |
| Acknowledged, p99 | 187, 312, 302; 288, 253, 223 | 333, 154, 249; 239, 202, 206 |
| Rejoin, p99 | 1,778, 1,957, 1,812; 3,180, 1,957, 2,020 | 1,789, 1,821, 1,958; 1,802, 1,897, 1,936 |
| The nodes' CPU time, s | 2.1, 2.3, 2.2; 1.8, 2.1, 2.1 | 2.2, 2.2, 2.6; 2.1, 2.3, 2.6 |
| Beside other threads: acknowledged, p99 | 223, 269, 170; 207, 196, 191, 204, 236, 230 | 170, 121, 141; 189, 136, 157, 197, 149, 179 |
| Rejoin, p99 | 2,019, 1,969, 1,893; 1,834, 1,964, 1,987, 1,948, 2,210, 2,113 | 1,901, 1,700, 2,004; 2,016, 1,930, 2,042, 2,038, 2,001, 2,023 |
| **Their p99 in the worst second** | 89, 118, 98; 74, 115, 77, 83, 103, 110 | 108, 137, 133; 102, 113, 178, 178, 112, 143 |
| The same in the storm's shard | 73, 122, 100; 75, 81, 75, 87, 101, 97 | 115, 141, 131; 100, 96, 152, 168, 97, 124 |
| The generator's lag, p99 | 33, 38, 34; 20, 37, 26, 29, 21, 32 | 20, 29, 33; 18, 37, 120, 82, 53, 81 |

Beside other threads, the storm is acknowledged earlier (median p99 157 instead of 207), and those threads later, in eight of nine pairs.
Both builds miss the target of 50 ms for them. The offer window admits a larger burst than the rate limiter did, which would explain both changes,
but that is untested. The latency includes the generator's own lag, and the three worst runs have the most lag, so some of the loss may be
competition for this machine's cores. Comparing c944c022 with 3e817c0e, with the generator on its own machine, would decide it.

## Fleet at 1.25M deltas/s

| Figure | Before | After |
| --- | --- | --- |
| Acknowledged, p50 | 7.9, 8.3, 10.1; 9.0, 8.0, 10.1 | 8.3, 9.7, 10.1; 9.1, 8.7, 9.3 |
| Acknowledged, p99 | 21.5, 23.0, 26.1; 33.3, 23.6, 29.7 | 22.5, 28.9, 31.0; 27.9, 29.2, 31.5 |
| Node CPU for each upload, µs | 91.8, 93.3, 97.7; 97.8, 92.0, 99.4 | 93.5, 98.0, 97.5; 96.1, 95.1, 96.2 |
| Peak memory of a node, MiB | 614, 616, 622; 619, 613, 611 | 653, 644, 634; 639, 636, 635 |

The median p99 rose from 25 to 29 ms, which is inside the earlier range. A node takes about 20 MiB more.

## Merges of traces

Medians of seven samples. Every range overlaps.

| Trace | Before, 1 core | After, 1 core | Before, 32 cores | After, 32 cores |
| --- | --- | --- | --- | --- |
| `S3` | 11.2, 11.7, 12.1 | 10.9, 16.3, 15.7 | 15.3, 16.3, 15.2 | 14.7, 18.7, 15.4 |
| `C1` | 75.0, 74.3, 78.7 | 74.9, 76.3, 80.9 | 83.8, 79.7, 81.2 | 78.7, 88.0, 80.3 |
| `A1` | 16.0, 18.3, 17.0 | 19.0, 15.0, 19.1 | 19.5, 19.4, 20.0 | 26.0, 18.9, 22.6 |

## Working directories

Medians, unless a row says p99.

| Command | Before | After |
| --- | --- | --- |
| `Edit` hook | 15.8, 18.0, 16.9 | 17.4, 17.3, 17.9 |
| `Edit` hook, p99 | 26.7, 37.8, 30.0 | 28.1, 26.7, 29.4 |
| `Write` hook | 16.5, 18.8, 17.0 | 17.9, 17.6, 18.7 |
| `Bash` hook | 26.5, 29.6, 28.0 | 24.4, 24.7, 26.2 |
| Prompt hook | 26.3, 28.5, 26.7 | 24.7, 24.2, 25.3 |
| First hook in a worktree | 65, 82, 47 | 44, 41, 47 |
| `cdg init` | 297, 333, 304 | 237, 261, 268 |
| `cdg fork` | 496, 641, 545 | 475, 434, 493 |
| `cdg merge` | 138, 159, 155 | 102, 98, 111 |
| `cdg status` | 75, 75, 74 | 41, 36, 50 |
| `cdg log` | 54, 68, 60 | 32, 30, 36 |
| `cdg show` | 65, 83, 70 | 42, 39, 41 |
| `cdg diff` | 85, 111, 97 | 54, 48, 57 |
| `cdg blame` | 48, 48, 52 | 27, 27, 30 |
| `cdg blame` after 300 calls | 1,540, 1,670, 1,660 | 1,640, 1,470, 1,530 |
| Hook of a 13 MB `Write` | 144, 174, 155 | 129, 126, 153 |
| `cdg status` after rewriting a 5 MB line | 479, 557, 478 | 536, 464, 480 |

## Reviewing a change of 50 files

The repository has this project's 991 Rust files under `crates/*/src` and 1,000 generated commits, each of which replaces a line in five files. Through
the hooks, ten prompts change five files each, with three `Edit` calls a file that insert five unique lines. The work is synced to a three-node
cluster on loopback and squashed. Once the index is complete, `cdg review HEAD~1..HEAD --json` runs once in each of five new plain clones. It is followed
by `git blame` of the same 750 lines, with one process for each file, in turn. Every review gave all 150 hunks the right lines and prompt.

| 3c06c10d, range of 15 samples | `cdg review` | `git blame` | Difference within a clone |
| --- | --- | --- | --- |
| The prompts are in one thread | 1,117 to 1,163 | 161 to 235 | 900 to 987 |
| Each has its own thread | 1,124 to 1,166 | 167 to 230 | 919 to 989 |

The target of under 1 s more is met, by 11 ms in the worst sample. The project had no other threads and the network no delay, so a real cluster
may well miss it. The review was not profiled.
