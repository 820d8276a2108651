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
