# When snapshots are written

## Problem

An old version must open in under 300 ms in a new process. That held after a clean exit, but not when the earlier
process was killed or still running.

The test thread has 5M deltas of Python source text by 3,000 actors, written through `cdg rpc`. Opening means reading
its 200 files one by one, 2M deltas back, on one core. Figures are from a shared 32-core VM at load averages of 50
to 150.

## A killed writer

Encoding a snapshot holds up the next request, so a busy process encodes one file and then pauses.

| Order of files | Open after a kill, CPU ms | Open after a clean exit, CPU ms |
| --- | --- | --- |
| Most replayed deltas first, for a twentieth of the time | 282 | 147 |
| Most replayed deltas for each byte first, for a tenth of the time, with a threshold that grows with the size | 127 | 162 |

Encoding costs time in proportion to the whole file, so the first order spent its budget on the same few large files.
The three changes were measured only together, in one run each.

## A process killed as `sync` returns

| Design | Sync into an empty store and fork, ms | Open after a kill, ms |
| --- | --- | --- |
| Never wait | 120 to 215 | 413 to 572 |
| Wait at most 150 ms, smallest files first (01ac1ce) | 208 to 245 | 330 to 522 |
| Wait for all files (chosen) | 1,281 to 1,564 | 233 to 306 |

The rows were measured minutes apart, and the first row's start is that of `cdg-bench everyday`. The machine was
slowest for the last row: with the snapshots deleted, its opens took 1,020 to 1,286 ms. Its start took 464 to 771 ms on eight cores.

The guess behind the deadline was that a part of the snapshots would give the same part of the gain. It does not.
Files share chunks, so the first few snapshots pay for decompressing nearly all of them, and so does a reader that still
lacks a few large files.

The choice is therefore between two targets, and opening an old version is the firm one. Two rules limit the price. A
`sync` that uploaded anything never waits, which keeps snapshots out of storm rejoin and merge-back. And a subagent can
pass `wait_for_snapshots: false`. In both cases a low-priority thread builds the snapshots once the process is idle, or
after 5 s, and a kill before then leaves the next process to replay what it reads.

The first rule had a gap: a rejoining replica that calls `sync` twice downloads most of the storm in the second call, which
uploads nothing. With 40 replicas over RPC, the two calls took 2.6 to 2.9 s instead of 0.3 to 0.9 s. A process that has
uploaded therefore no longer waits by default.

## What is left without snapshots

Idle 32-core VM, `cdg-bench deep-thread`, all caches deleted. The figures are p50 (worst) in ms.

| Thread | One core | All cores |
| --- | --- | --- |
| `typing`, three runs of 20 versions | 235 (312), 319 (390), 270 (355) | 106 (133), 127 (141), 113 (130) |
| `agent`, one run of 3 versions | 2,926 (3,049) | 1,370 (1,579) |

**So 300 ms is missed on one core, and on the `agent` thread.** The `typing` profile is the merge itself: applying edits 33%, recounting
leaves 14%, splitting leaves and recording touches 8%, seeks 7%. The `agent` thread takes 460 ms only to index its 3.8M runs. No schedule
closes this, because the download takes less time than any replay of it. Only snapshots from the host could
([fan-out.md](fan-out.md)). What a replica can do is finish its pass sooner:

| Change | Its own gain |
| --- | --- |
| Steps of many files instead of one for each thread (b295322). Each step of the `agent` thread decompressed nearly every chunk | 31 s on one core before; 7 core-seconds on eight after |
| One step for the whole `typing` thread, so that the largest file starts first (38105b9) | None visible together with the new snapshot format: `sync` took 317, 392, 319 ms before and 354, 342, 323 after |
| The worker starts from the main thread's index, and writes files in parallel (d7ed31c) | With the previous row, a start from an empty store went from 352, 352, 352 to 311, 311, 320 ms at p50 |

That start still misses its 300 ms target; with `wait_for_snapshots: false` it takes 71 to 95 ms. The largest file has a fifth of the
deltas, and is merged and encoded on one core.

## One pass for all processes

The schedule moved from `cdg rpc` to the library's `Maintenance`, so that the watcher has it too. A lease that
expires replaced the lock on the store's directory, which a paused process could keep.

Four processes then synced one empty store after a `mixed` storm of 20 million deltas. One downloaded and one
merged, but the other two still spent 2.4 s of CPU each on ingesting the same structure. A replica that is a
million deltas behind the index snapshot now loads that snapshot instead.
