# Storm downloads: who sends, and how much at once

## Problem

In the storm, 14.6 MB goes up and 300 x 14.6 MB = 4.37 GB comes down. [fan-out.md](fan-out.md) decides what is sent. This
entry is about sending it.

All runs used 3 nodes and 38 replica machines of 8 virtual cores each, TLS, and a round trip of 2 to 3 ms. The network is
tunnelled through the machines' own cores, and nodes differ in speed by up to 2x. Which node hosts the thread varied between
runs, and is the main source of noise. Figures are p99 in seconds, one for each run. Compare them only within a table,
because each table had new machines. Many options ran once or twice, so differences under 0.3 s are weak evidence.

## First round: the baseline (merge 7 s)

| Option | Rejoin | Download phase | Acknowledged |
| --- | --- | --- | --- |
| The host serves everyone | 13.7 | 7.4 | 5.3 |
| Followers serve backlogs over 1 MiB | 10.7 | 4.9 | 4.4 |
| Followers serve by fan-out (backlog x sessions over 4 MiB) | 10.4 | 3.8 | 2.5 |
| The same, and hold a download until its session's acknowledgement (5afbbf5; removed in 8e3ac5d) | 11.3, 11.2 | 6.0, 5.2 | 1.6, 2.4 |
| The same, with a 512 KiB window instead of 2 MiB | 10.4 | 4.6 | 0.8 |

Two nodes sent 520 to 640 MB/s and were idle after 4 s, while the third sent 320 MB/s for 6 s. And 100 windows of 2 MiB
are 200 MB of queue on one link, which acknowledgements and replication wait in. In this round some replicas downloaded the
3 MB history again, up to 11% more bytes in a run, because of a race in the benchmark's preparation.

## Second round (merge 3.7 s; raw TCP 625 + 336 + 604 MB/s, so the roofline is 2.8 s)

| Option | Rejoin | Download phase | Acknowledged | Rejoin at 40 ms and 50 Mbit/s |
| --- | --- | --- | --- | --- |
| **Idle nodes take downloads from the slowest; 48 MiB in transit a node** | 6.6, 6.6 | 2.8, 2.8 | 0.76, 0.98 | 8.9 |
| Without taking downloads | 7.6, 7.5 | 4.0, 4.0 | 3.1, 0.73 | |
| 1 GiB in transit | 7.1, 7.2 | 3.8, 3.6 | 3.4, 3.5 | 9.3 |
| 12 MiB in transit | 6.9, 7.2 | 3.0, 3.3 | 0.61, 0.58 | 10.0 |
| The host serves everyone | 11.0 | 6.8 | 0.85 | |
| No TLS | 6.4 | 2.9 | 0.73 | |
| A full merge at half of the download, and another at the end (not committed) | 8.5 | | 1.0 | |

A killed host cost 2.5 s in the first round and 1.2 s in this one. Part of the difference: followers served only while all
replicas were healthy, so the new host had sent everything alone.

## Third round (raw TCP 612 + 745 + 659 MB/s, so the roofline is 2.2 s)

| Option | Rejoin | Acknowledged | Replica MiB |
| --- | --- | --- | --- |
| **Compose forks during the download** | 4.94, 5.04, 5.10 | 0.56, 1.53, 0.58 | 341 to 358 |
| The same, and postpone fan-outs during a burst of offers (d01af93; removed in 471efe6) | 5.30, 5.13, 5.35 | 0.62, 1.59, 1.16 | 341 to 357 |
| Postponed, without composing | 5.99, 5.91, 6.10 | 0.69, 1.90, 0.64 | 283 to 290 |
| Postponed, with composing, and the allocator keeps freed pages | 5.24, 4.96 | 0.54, 0.67 | 362 to 368 |

## Each change's own gain in rejoin p99

| Change | Gain | Cost |
| --- | --- | --- |
| Followers serve | 4.4 s | A second connection |
| Idle nodes take downloads | 1.0 s | The bytes in transit of a moved download |
| Composing during the download | 0.7 s | 60 MiB a replica |
| 48 MiB in transit a node | 0.5 s, and 2.6 s of acknowledgement time | Smaller windows for distant clients |

Two changes were not measured alone: batching the client's commits, and equal shares of the bytes in transit.

A higher zstd level for uploads was measured and not adopted. A 48.4 KB backlog takes 1 ms at level 3. Level 7 saves 5.5%
for 3.3 ms, and level 19 saves 9.3% for 56 ms, all before the acknowledgement.

## Wrong guesses

- I expected acknowledgements to wait behind their own connection's download, and then behind the fan-out as a whole. Neither
  holding nor postponing downloads removed the tail.
- I expected an equal split over three equal nodes to be enough.

## What remains

The download is at the network's roofline. The other 2.7 s is the part of the merge that needs every fork.

[storm-pacing.md](storm-pacing.md) continues with the storm's effect on other threads.

## Later changes

| Change | Without | With | Evidence |
| --- | --- | --- | --- |
| Balance every 20 ms instead of 100, and keep a source for 200 ms instead of 700 (9cc3e48) | Last byte at 2.61, 2.84 s | 2.58, 2.60 s | Two runs each |
| Decode headers and check dependencies once; split frames off at once (1be7585, 893f48d) | 78 to 84 ms of sync thread CPU for one download | 57 to 63 ms | Four replicas, one run each, on a shared machine. Not measured apart |
| Store a download together with a pending acknowledgement (40c098d) | | | Not measured alone |

Serving replicas one after another, instead of in round-robin order, was not built. The last one would get its last byte no
earlier, and would have merged almost nothing by then.
