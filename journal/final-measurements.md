# The last comparison with 0.3.1, and the figures that it replaced

## Problem

[The performance page](../docs/performance.md) quoted about 15 commits and two releases, so a reader could not tell what the current product does. Its quick benchmarks
were run again, and their earlier figures are kept below.

## Method

Release builds of 0.3.1 (34cf3d9) and main ran alternately on machines with 32 AMD EPYC cores, in three rounds without a warm-up. Every run that finished passed its checks.

| Main | A round | The CPUs' wait for the physical host in a round |
| --- | --- | --- |
| f004a328 | The fleet, then the `typing` storm | 0.4 to 4 s |
| 57375069 | `deep-thread`, `everyday`, and `benchmark-worktree` followed by `forks`, on separate cores; then the merges alone | 0.3.1: 8, 30, 3 s. Main: 15, 1, 17 s |
| 57375069, without 0.3.1 | The empty store, the review and two `live-replica` runs at once; then `commands` on both histories at once | Under 2 s |

The second machine was noisy, and main's quiet round was its fastest in most rows. Differences of a quarter there are not evidence of a change.
`live-replica` did not finish its 5M saves within the 70 s allowed to it, with 1 file or with 200, so it gave no figure.

## What changed

| Result | Evidence |
| --- | --- |
| The `typing` storm's p99 is level with 0.3.1, after being 1.4 to 1.8 times as long | 21.0, 16.7, 21.0 s against 32.7, 19.2, 19.2 s. The first run of 0.3.1 used 1.7 times the CPU of its others |
| Its replicas use less CPU until they rejoin, but more in all | Median 1.05 to 1.36 s until rejoin and 2.35 to 2.69 s until confirmation, against 1.91 to 1.92 s in those two runs |
| The fleet's p99 is lower | 20 to 22 ms against 23 to 30 |
| **An upload costs a node more CPU** | 110 to 112 µs against 92 to 99. Session threads: 55 to 58 against 47 to 51. Peer threads: 11 against 7. Node thread: 22 against 18 to 20 |
| The fleet's log syncs are more frequent | 13,700 to 14,100 against 8,400 to 10,200. Smaller batches would explain both fleet results; that is untested |
| **Two of six failovers after a pause took 4.9 s** | [The probable cause](elections.md#a-failover-that-took-3-s-longer) |
| Hooks and working-directory reads are faster | The ranges of the `Edit` hook, `blame`, `status`, `log`, `show` and `diff` do not overlap |
| Merges and old versions are unchanged | Only S3's ranges do not overlap |

After the fix of that cause, six runs of `everyday --failovers 4` on 4aefc7b4 had no slow failover in 24 pauses. They ran alone on an idle machine, without the unfixed build
beside them. Both slow samples were in noisy rounds, so this agrees with the fix but does not prove it.

The viewer cell that ran was `trace_character`, not the `trace_range` of a click, so the page keeps the older figure for a click.

## The figures that these replaced

Version 0.1 is commit c05614e. The targets are those of the time. On the real-history benchmarks, version 0.3 had as many unlinked characters as 4c5a09d, and 0.2 had none.

### The storm on one machine

With all 300 replicas on one idle 32-core machine, `cdg-bench storm --profile typing` rejoins in 42.0, 36.5 and 35.2 s on 9bc32564 (target 8: **missed**). **Release 0.3.1 is
faster,** at 31.0, 20.7 and 21.7 s. Head views cause that: on another such machine, `head_view_min_deltas = 0` took 21 to 23 s against 29 to 32 s.
Uploads are acknowledged in 0.28 to 0.42 s (target 1), against 1.1 to 2.8 s.

### Merging

Idle, 68d2179. `cdg-bench merge --repeats 1` merges 15M `typing` deltas (28,088 saves, 44.1M characters, 13.7 MB) from bytes to an
editable state. Version 0.1 only read the text.

| Cores | Seconds | Peak MiB | Version 0.1 | Target |
| --- | --- | --- | --- | --- |
| 1 | 0.70, 0.69, 0.63 | 211 | 0.39, 0.41, 0.69 s; 137 MiB | 0.6 s: **missed** |
| 32 | 0.25, 0.28, 0.27 | 491–497 | 0.36–0.38 s; 364–370 MiB | |

The Eg-walker paper's traces, in CPU ms on one core; each run is a median of three: `cdg-bench merge --trace FILE`. The target, none slower
than version 0.1, is **missed**.

| Version | S1 | S2 | S3 | C1 | C2 | A1 | git-makefile |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Current | 5.7–8.5 | 9.1–13 | 11–16 | 74–105 | 105–130 | 16–22 | 11–15 |
| 0.1 | 3.6–4.5 | 5.3–6.8 | 7.0–9.2 | 39–57 | 50–52 | 11–12 | 8.0–8.8 |

### Deep history

5.0M `typing` deltas, 12,997 saves, 16.1M characters and 3,000 actors: 2.9 MB encoded, and 30.1 MB with caches. Idle, 68d2179:
`cdg-bench deep-thread --samples 20`. Times are in ms, and each run's worst sample stands for its p99.

| Measure | p50 | Worst | Version 0.1, worst | Target |
| --- | --- | --- | --- | --- |
| Open all files 2M deltas back | 47–58 | 63, 69, 82 | 39–41 | 50: **missed** |
| On a store filled by `sync` | 50–53 | 69, 71, 63 | 42–45 | 50: **missed** |
| With a cold page cache | 101–103 | 134, 113, 110 | 71–94 | 300 |
| With all provenance | 55–63 | 71, 57, 68 | 108–125 | |
| Without snapshots | 220–246 | 281, 322, 244 | 272–311 | 300: **missed** once |
| Merge a keystroke whose parent is 2M deltas old | 8.8–10 | 23, 19, 16 | 13–14 | 20: **missed** once |
| Blame, new process | 4.7–6.0 | 5.8, 9.2, 7.1 | 6.0–7.7 | 50 |
| Blame, warm, at a random version | 0.07–0.08 | 0.62, 0.68, 0.97 | 0.74–0.86 | 1 |

`is_ancestor` has a p99 of 0.09 to 0.16 µs, and 0.20 to 0.27 µs at 10x the history (target 5 µs).

### Commands

20M deltas, one engine thread. Idle, 6ea10ef: selected cells of `cdg-bench commands --nodes 1 --histories mixed,typing --factors 10`.
Times are in ms, and cover the first process after the download and a later new one.

| Measure | `typing`, 200 files | `mixed`, 16,232 files | Target |
| --- | --- | --- | --- |
| `status`, `log -n 10` and `show` | 15–40 | 100–153 | 50: **missed** on `mixed` |
| `show` of a prompt that edited the largest file | 54–81 | 227–280 | 50: **missed** |
| Ten conflicts, comments or messages by RPC | 30–72 | 59–145 | 50: **missed** |
| `conflicts -n 10` | 149–190 | 1,072–1,177 | 50: **missed** |
| The server's answer to the first [viewer](../docs/guides/viewer.md) click | 40–61 | 70–87 | 100 |
| A file's first annotations, which can delay that click | 79–107 | 632–721 | |
| State hash: first process; later one | 569–622; 431–465 | 5,329–5,675; 1,448–1,461 | |
| CPU seconds of `sync`; of reading all files | 2.4–2.8; 0.2–0.3 | 3.5–3.9; 0.9–1.0 | |
| CPU seconds of `clone`; of `sync` while subscribed | 2.4–2.6; 2.0–3.0 | 5.6–6.0; 4.5–5.3 | 1.3x the sum above: **missed** once |

### Everyday path

Partitioned, 9bc32564: `cdg-bench everyday --failovers 2`. Times are in ms.

| Measure | Figure | Version 0.3.1 | Target |
| --- | --- | --- | --- |
| Handshake with 3,000 actors | 126–127 B up, 63–81 B down | 124 and 78 B | 256 B: met |
| Live keystroke, p50; p99 | 12 B; 13 B | 12 B; 13 B | 33 B: met |
| Save to visible on a peer, p99 | 6.2, 5.1, 4.7 | 4.2–5.1 | |
| Subagent start as a branch, p50; p99 | 0.7; 6.3, 1.8, 7.8 | 0.6; 2.9–4.0 | p99 5: **missed** twice |
| As a new process, p99 | 11–13 | 11–12 | |
| From an empty store, worst of 10 | 392, 401, 379 | 648, 414, 386 | 300: **missed** |
| The same with `wait_for_snapshots: false` | 78, 65, 83 | 63–78 | |
| Merge-back of 2,000 deltas, p50; p99 | 7.9–8.1; 25, 25, 24 | 7.8–9.2; 21–29 | p99 15: **missed** |
| Failover after a crash, worst of 2 | 101, 72, 72 | 114–115 | |
| Failover after a pause, worst of 2 | 1,871–1,899 | 1,876–1,884 | |

### Forks

Idle, 9bc32564: `cdg-bench forks`. Forks of 2,000 deltas each edit the same ten files. Times are in ms, for creating a fork, its merge and its sync.
Version 0.3.1 ran fewer forks, through the same benchmark program with `--cdg` and `--forks 200`.

| Measure | 1,000 forks | Version 0.3.1, 200 forks | Target |
| --- | --- | --- | --- |
| All forks, p99 | 34, 30, 27 | 31 | 100: met |
| The first 20, p50 | 9.1, 8.3, 6.0 | 9.3–11 | |
| The last 20, p50 | 15, 14, 13 | 19–21 | |
| The last over the first | 1.7x, 1.7x, 2.1x | 1.6–2.2x | 2x: **missed** once |
| The same in the client's CPU time | 2.4x, 2.0x, 3.0x | 2.6–3.1x | |
| The first page of conflicts afterwards | 1,778, 1,385, 1,151 | 147–178 | 100: **missed** |

### Fleet

50,000 TLS connections to three nodes, at 1.25M deltas/s. Idle, 9bc32564:
`scripts/benchmark-fleet --node-cores 6 --workers 4 --connect-s 12 --warm-up-s 3 --duration-s 6`. Each run followed a storm, and the physical host
was busy, so **the latencies are noisy**: a quieter machine gave version 0.3.1 a p99 of 22 to 33 ms.

| Measure | Figure | Version 0.3.1 | Target |
| --- | --- | --- | --- |
| Acknowledged deltas/s | 1.24M–1.29M | 1.25M–1.26M | |
| Acknowledgement p50, ms | 71, 8.4, 17 | 50, 22, 8.4 | |
| Acknowledgement p99, ms | 248, 35, 533 | 164, 58, 25 | 10, at twice the rate: **missed** |
| Generator lag p99, which latencies include, ms | 145, 19, 307 | 39, 4.5, 1.7 | |
| Node CPU for each upload, µs | 92, 105, 101 | 90, 101, 92 | 60: **missed** |
| Peak memory of a node, MiB | 675–718 | 592–630 | |

The following figures are for d0697e2, in the same setup. With `--uploads-per-second 208333`, 2.40M to 2.49M deltas/s are acknowledged, so the target of 2.5M
is **missed**. The generator then falls behind, and the p99 is 1.0 to 1.7 s. One thread sustains its target of 50,000 uploads/s:
`cdg-bench fleet --mode one-thread --duration-s 5`. Its acknowledgement p99 is 150, 65 and 51 ms, against 25 to 30 ms in version 0.1.

### Working directories

Whole commands in ms. Partitioned, 9bc32564: `scripts/benchmark-worktree --files 5000`, without `cdg watch`.

| Measure | Figure | Version 0.3.1 |
| --- | --- | --- |
| `Edit` hook: median; p99 | 19.5, 20.1, 21.8; 32 | 17.7–18.4; 29 |
| Prompt and `Bash` hooks, median | 27–30 | 27–31 |
| `blame`, median | 29–30 | 48–57 |
| The first `blame` after 300 calls | 502, 575, 551 | 1,517–1,981 |
| `status`, `log`, `show` and `diff`, median | 29–47 | 53–94 |
| `fork`; `merge`, median | 477–496; 95–103 | 515–573; 130–134 |
| Hook beside a 100 MB transcript, median | 12–15 | 11 |

Larger repositories, idle: the watched session of `scripts/benchmark-worktree --watch` at 100,000 files on 68d2179, and, in separate runs, its later
steps at 20,000 files on d0697e2.

| Files | Measure | Figure | Version 0.1 |
| --- | --- | --- | --- |
| 100,000 | Prompt, edit, shell and write hooks: median; p99 (target 10: **missed**) | 7.5–11; 11–15 | 6.3–13; 12–18 |
| | `init` of a later thread | 5,713–6,004 | 2,491–2,724 |
| | `status`, `log`, `show`, `diff` and `blame`, median | 136–198 | 156–277 |
| | `export agent-trace`, median | 228–250 | 240–272 |
| 20,000 | Hook in a subagent's new worktree, worst | 69–80 | 22–30 |
| | Hook with a 13 MB payload, worst | 113–132 | 69–80 |
| | `fork`, median | 1,348–1,650 | 888–963 |
| | `merge`, median | 147–152 | 115–122 |
