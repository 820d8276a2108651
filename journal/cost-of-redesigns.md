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

## After head views, the audit log and the change feed

*Before* is 0.3.1 and *after* is 9bc32564, as release builds with the recorded traces, in three alternating rounds without a warm-up. Every run passed its checks.

| Result | Evidence |
| --- | --- |
| **A storm of 300 replicas on one machine rejoins later** | 1.4 to 1.8 times, in every round |
| That storm is acknowledged earlier | 2.7 to 9 times at p99 |
| A node of the fleet takes about 85 MiB more | The ranges do not overlap |
| Its CPU time for each upload is 2 to 9% higher | In every round, but the ranges overlap |
| `Edit` and `Write` hooks take about 2 ms more | The ranges do not overlap |
| The first blame after 300 calls takes a third of the time | The ranges do not overlap |

No loss was profiled or attributed to a commit.

### Storm, forks and fleet

These ran in this order in each round, on all 32 cores. **The physical host was busy.** The CPUs waited for it for 136, 46 and 13 s in the rounds of *before*,
and for 300, 154 and 20 s in those of *after*, which lasted twice as long.

```sh
cdg-bench storm --profile typing --input FILE --state-hashes 8    # 300 replicas; FILE was generated earlier
cdg-bench forks                                                   # before: the new cdg-bench with --cdg OLD --forks 200
scripts/benchmark-fleet --node-cores 6 --workers 4 --connect-s 12 --warm-up-s 3 --duration-s 6
```

| `typing` storm | Before | After | Target |
| --- | --- | --- | --- |
| Rejoin, p50 | 28,438, 19,123, 19,951 | 38,081, 33,555, 19,821 | |
| **Rejoin, p99**; ready is within 4 ms | 30,991, 20,705, 21,743 | 41,984, 36,539, 35,181 | 8,000: **missed** |
| Acknowledged, p50 | 975, 432, 534 | 221, 309, 156 | |
| Acknowledged, p99 | 2,758, 1,114, 1,705 | 302, 419, 281 | 1,000: met |
| Files parts stored, p99 | | 10,150, 6,024, 10,760 | |
| Head views confirmed, p99 | | 41,984, 36,538, 35,181 | |
| A replica's CPU time, p50 | 3,050, 2,050, 2,150 | 3,100, 3,030, 1,290 | |
| The same, p99 | 3,510, 2,380, 2,340 | 3,990, 3,780, 3,380 | |
| All replicas' CPU time over 32 cores | 28,643, 19,400, 20,213 | 26,232, 25,640, 17,861 | |
| A replica's peak memory, p50, MiB | 245, 245, 243 | 320, 321, 332 | |

*Before* is bound by the replicas' CPU time, which is over 90% of the p99. *After*, that time explains only 51 to 70% of it. All 300 replicas used a head view,
but the p99 of ready equals that of confirmation, so the slowest gained nothing from it. The replicas' peaks add up to about 95 of the machine's 128 GiB,
against 72, so memory pressure is a candidate; it was not measured.

| Forks | Before, 200 forks | After, 1,000 forks |
| --- | --- | --- |
| All, p50 | 15.4, 16.1, 13.4 | 12.8, 11.6, 9.4 |
| All, p99 | 30.8, 30.6, 30.5 | 34.2, 30.1, 27.4 |
| All, maximum | 32.8, 39.2, 33.1 | 53.4, 57.9, 37.8 |
| First 20, p50 | 9.9, 9.3, 11.4 | 9.1, 8.3, 6.0 |
| Last 20, p50 | 18.5, 20.8, 18.6 | 15.4, 14.3, 12.6 |
| CPU time, first 20, p50 | 31.5, 28.6, 30.6 | 18.9, 20.0, 14.0 |
| CPU time, last 20, p50 | 82.8, 87.9, 80.2 | 45.6, 39.3, 42.2 |
| First page of conflicts | 147, 178, 161 | 1,778, 1,385, 1,151 |
| Files that the model checked | 10, 10, 10 | 0, 0, 0 |

| Fleet at 1.25M deltas/s | Before | After |
| --- | --- | --- |
| Acknowledged, p50 | 49.7, 21.5, 8.4 | 70.7, 8.4, 16.9 |
| Acknowledged, p99 | 163.8, 58.4, 24.8 | 247.8, 35.3, 532.5 |
| The generator's lag, p99 | 38.9, 4.5, 1.7 | 145.4, 19.5, 307.2 |
| A log sync, mean | 3.76, 2.03, 0.81 | 4.77, 0.64, 0.87 |
| Node CPU for each upload, µs | 90.4, 100.6, 92.1 | 92.0, 104.5, 100.7 |
| Of that, the node thread | 17.1, 20.1, 18.3 | 19.2, 21.8, 21.8 |
| Peak memory of the largest node, MiB | 624, 630, 609 | 718, 694, 717 |

The fleet's latencies neither show nor exclude a regression. The worst run had four consecutive seconds with a p99 of 360 to 672 ms, in a round with little
waiting for the host, and the generator's lag is higher in every round. The script counts only the node processes, so the index worker's own CPU time and memory
remain unmeasured.

### Everyday path and working directories

On another machine, whose CPUs waited for at most 2.5 s in a round, three benchmarks ran at once under `taskset`: `cdg-bench deep-thread --samples 20` and
`cdg-bench everyday --failovers 2` on 12 cores each, and `scripts/benchmark-worktree --files 5000` on 8. They shared the disk.
`deep-thread` passed its checks, but an error in the filter of its report lost its figures.

| Everyday path | Before | After |
| --- | --- | --- |
| Handshake, bytes up; down | 124, 124, 124; 78, 78, 78 | 127, 127, 126; 81, 63, 63 |
| Save to peer, p50 | 1.90, 1.78, 1.80 | 1.98, 2.03, 2.03 |
| Save to peer, p99 | 4.3, 4.2, 5.1 | 6.2, 5.1, 4.7 |
| Start as a branch, p50 | 0.62, 0.57, 0.55 | 0.66, 0.68, 0.72 |
| Start as a branch, p99 | 3.6, 2.9, 4.0 | 6.3, 1.8, 7.8 |
| As a new process, p99 | 11.5, 10.7, 11.6 | 11.6, 11.5, 13.2 |
| From an empty store, worst | 648, 414, 386 | 392, 401, 379 |
| The same without snapshots | 63, 78, 66 | 78, 65, 83 |
| Merge-back, p50 | 9.2, 8.7, 7.8 | 8.1, 7.9, 8.0 |
| Merge-back, p99 | 20.5, 26.7, 28.6 | 25.0, 25.2, 24.4 |
| Failover after a crash, worst | 114, 115, 115 | 101, 72, 72 |
| Failover after a pause, worst | 1,878, 1,884, 1,876 | 1,871, 1,899, 1,871 |

| Command, median | Before | After |
| --- | --- | --- |
| `Edit` hook | 18.4, 18.2, 17.7 | 19.5, 20.1, 21.8 |
| `Edit` hook, p99 | 29.1, 29.2, 29.0 | 31.5, 32.0, 32.0 |
| `Write` hook | 19.0, 18.8, 17.5 | 19.8, 20.9, 22.0 |
| `Bash` hook | 31.1, 30.1, 28.5 | 27.6, 28.6, 29.5 |
| Prompt hook | 29.5, 28.8, 27.2 | 26.6, 27.8, 30.1 |
| Hook in a new worktree | 72, 71, 59 | 48, 41, 41 |
| Hook of a 13 MB `Write` | 170, 139, 135 | 147, 165, 145 |
| Hook beside a 100 MB transcript | 11.0, 10.9, 10.9 | 13.1, 12.4, 14.6 |
| `cdg init` | 376, 295, 259 | 328, 288, 351 |
| `cdg fork` | 573, 523, 515 | 477, 496, 492 |
| `cdg merge` | 130, 134, 134 | 98, 103, 95 |
| `cdg status` | 78, 67, 89 | 36, 41, 47 |
| `cdg log` | 53, 65, 62 | 29, 32, 31 |
| `cdg show` | 85, 60, 94 | 40, 41, 37 |
| `cdg diff` | 94, 86, 62 | 39, 45, 37 |
| `cdg blame` | 48, 57, 53 | 30, 30, 29 |
| `cdg blame` after 300 calls | 1,981, 1,573, 1,517 | 502, 575, 551 |
| `cdg blame` after 13 MB messages | 1,078, 1,031, 1,044 | 879, 930, 917 |
| `cdg blame` after a 100 MB transcript | 363, 352, 389 | 396, 444, 410 |
| `cdg status` after rewriting a 5 MB line | 506, 429, 449 | 515, 493, 672 |

### The figures that these replaced

Both tables are for d0697e2, with one benchmark at a time on 32 cores. The physical host was busier during the fleet's third run. At 1.25M deltas/s, a run
had 11.4M deltas, 3.05M saves and 287M characters, and sent 226 MB. At 2.5M deltas/s, a third of the uploads were joined to others, so that column understates their CPU cost.

| Measure | Figure | Version 0.1 | Target |
| --- | --- | --- | --- |
| Handshake with 3,000 actors | 93 B up, 50–68 B down | 160 and 44 B | 256 B |
| Live keystroke, p50; p99 | 12 B; 13 B | 12 B; 13 B | 33 B |
| Save to visible on a peer, p99 | 2.6, 2.6, 3.2 | 2.4–3.9 | |
| Subagent start as a branch, p99 | 0.6–1.1 | 0.9–1.3 | 5 |
| As a new process, p99 | 10–11 | 11–12 | |
| From an empty store, worst of 10 | 320, 324, 356 | 406, 238, 279 | 300: **missed** |
| The same with `wait_for_snapshots: false` | 51, 55, 68 | 72–86 | |
| Merge-back of 2,000 deltas, p50; p99 | 7.5–8.9; 20, 23, 21 | 6.0–6.3; 19–22 | p99 15: **missed** |
| Failover after a crash, worst of 2 | 110, 83, 100 | 69–101 | |
| Failover after a pause, worst of 2 | 1,863–1,895 | 1,890–1,909 | |

| Measure | 1.25M deltas/s | Version 0.1 at 1.25M | 2.5M deltas/s | Target |
| --- | --- | --- | --- | --- |
| Acknowledged deltas/s | 1.25M | 1.25M | 2.42M, 2.49M, 2.40M | 2.5M: **missed** |
| Acknowledgement p50, ms | 9.7, 8.6, 11 | 3.8–4.2 | 57, 38, 70 | |
| Acknowledgement p99, ms | 22, 19, 29 | 13, 11, 9.9 | 1,655, 983, 1,589 | 10 at 2.5M: **missed** |
| Generator lag p99, which latencies include, ms | 1.1–1.7 | 1.0–1.2 | 1,638, 926, 1,573 | |
| Node CPU for each upload, µs | 102, 100, 105 | 113, 107, 111 | 64–67 | 60: **missed** |
| Peak memory of a node, MiB | 579–599 | 495–509 | 669–762 | |
