# Storm fan-out: who merges

## Problem

300 replicas repeat one merge. The nodes could do it once and ship the result beside the deltas, which replicas need in any case.
That trades replica CPU for bytes.

## Options

| Design | Shipped beside the deltas | The replica then |
| --- | --- | --- |
| Replica | Nothing | Reads through an [overlay](overlay.md) |
| Resolved | The new pieces and deletions, sorted by their points in the replica's snapshot | Loads its snapshot and combines the two |
| Snapshot | The blocks of the merged snapshot that the replica lacks | Decodes it |
| View | A snapshot of only the visible pieces | Decodes it. It must still merge before an edit |

They were first compared at the engine level (867ab4c; removed in 31ea060), then end to end (c532825; removed in 2638259). In c532825,
`cdg-bench storm-merger` runs beside each node. It follows that node's log, merges on its 8 cores, and serves the result over TLS.
Replicas (`storm --mergers`) store and fsync all deltas, then request the shipment and read each file as it arrives. Every replica's
text and provenance were verified in every run below.

The experiment favours shipping in three ways. The merger knows the storm's delta count, it has all files loaded beforehand, and
replicas do not store the shipment. It is unfair in one: replicas use the mergers in rotation, so the slowest node sets p99, whereas
delta downloads move to idle nodes. The rooflines show what perfect balance could gain. For *host only*, `cdg` was built with
`min_fan_out_bytes: u64::MAX`, and only the host had a merger.

## Full size, separate machines

3 nodes and 300 replicas with one core each. Raw TCP from the nodes was 465 + 447 + 760 MB/s. Figures are rejoin p99 in seconds,
one for each run, with the network roofline in parentheses. Laptops have 40 ms and 50 Mbit/s (400 for each machine of eight).

| Workload | Served by | Replica | View | Resolved | Snapshot |
| --- | --- | --- | --- | --- | --- |
| typing | All nodes | **5.3, 5.8, 5.1** (2.6) | 7.1, 6.7, 6.5 (5.0) | 12.8 (8.9) | 16.1 (11.3) |
| typing | Host only | **15.5** (9.8) | Failed (18.6) | Not run (33) | Not run (42) |
| typing, laptops | All nodes | **6.4** (2.6) | 7.5 (5.0) | 12.8 (8.9) | 15.8 (11.3) |
| scattered | All nodes | 24.6 (8.5) | 26.4 (22.0) | 24.5 (20.3) | 25.8 (23.8) |

In the failed run, one machine had not finished after 40 s. The host counted 212 dropped connection attempts, probably from the
merger's listen queue.

| Cost | Workload | Replica | View | Resolved | Snapshot |
| --- | --- | --- | --- | --- | --- |
| MB for each replica | typing | 14.6 | 27.7 | 49.6 | 63.1 |
| | scattered | 47.2 | 122.5 | 113.0 | 132.4 |
| Replica CPU, p50, s | typing | 2.6 | 0.8 | 2.0 | 1.6 |
| | scattered | 13.5 | 3.4 | 5.4 | 3.4 |
| Replica MiB, p99 | typing | 290 | 156 | 255 | 179 |
| | scattered | 608 | 302 | 675 | 295 |

Whatever it shipped, each merger took 0.7 to 1.5 s, 4 to 8 core-seconds and 1.0 GiB for typing, and 5 to 6 s, 20 core-seconds and
2.3 GiB for scattered.

## Quarter size, separate machines

The other cells ran with 75 replicas, once each: typing and scattered at `--scale 0.25`, and agent at `--scale 0.05 --replicas 75
--deltas 10000`. Each node's link was capped at 1,200 Mbit/s (421 MB/s in all), so that a replica has the same share as above. The
cap causes long tails, so the table has p50 / p99.

| Workload | Deltas | Runs | Characters | MB | With a view | Resolved | Snapshot |
| --- | --- | --- | --- | --- | --- | --- | --- |
| typing | 3.75M | 7,205 | 10.6M | 3.7 | 7.7 | 13.0 | not measured |
| scattered | 3.75M | 7,083 | 4.0M | 11.2 | 30.4 | 28.2 | 32.9 |
| agent | 0.75M | 572,025 | 70.4M | 13.5 | 21.5 | 30.4 | 33.6 |

| Workload | Served by | Replica | View | Resolved | Snapshot |
| --- | --- | --- | --- | --- | --- |
| agent | All nodes | **3.3** / 9.2 | 3.5 / **4.5** | 4.8 / 5.9 | 5.3 / 7.7 |
| typing | Host only | **2.2 / 2.7** | 3.6 / 5.4 | 5.8 / 8.8 | Not run |
| scattered | Host only | **6.5 / 11.8** | 13.0 / 32.7 | 12.4 / 18.0 | 13.9 / 18.6 |
| agent | Host only | **6.4 / 9.6** | 9.2 / 16.8 | 13.1 / 17.1 | 14.8 / 18.5 |
| scattered, laptops | All nodes | **4.1 / 5.5** | 5.4 / 8.2 | 5.2 / 6.9 | 5.9 / 7.1 |
| agent, laptops | All nodes | **3.5 / 5.2** | 4.1 / 6.8 | 5.5 / 7.3 | 5.9 / 13.0 |
| typing, no cap | All nodes | 0.91 / 1.10, 0.89 / 1.16 | **0.75 / 0.93, 0.70 / 0.93** | Not run | Not run |
| scattered, no cap | All nodes | 3.2 / 4.2 | **2.0 / 2.7** | 2.1 / 3.3 | 2.0 / 2.9 |
| agent, no cap | All nodes | 2.4 / 3.3 | **1.3 / 1.5** | Not run | Not run |

The 9.2 s is a delta download that ended at 8.3 s, a phase that all designs share. Without the cap, a replica has 26 MB/s, which for
300 replicas would take three links of 21 Gbit/s.

## One machine

The quarter-size workloads on 8 cores, which is the full storm's number of replicas for each core, with one merger and no TLS. Other
work shared those cores. Figures are rejoin p99 in seconds, with the designs alternating.

| Workload | Replica | View | Resolved | Snapshot |
| --- | --- | --- | --- | --- |
| typing | 9.2, 4.1, 4.9, 4.8 | **3.6, 2.3, 2.4** | 4.4, 5.2, 5.5 | 5.6, 4.3, 4.3 |
| scattered | 23.4, 24.0 | 7.0, 7.7 | 12.9, 11.7 | **6.5, 7.6** |
| agent | 21.6, 16.1 | **7.1, 6.7** | 10.3, 9.8 | 13.3, 11.1 |

Eleven more runs did not start, because their preparation missed the start time.

## Decision

Each replica merges. Shipping wins when a replica's share of the network carries the extra bytes in less time than its core would
merge. For a typing view that is 13 MB against the 0.6 s that it saves after the download, so about 22 MB/s for each replica. The
storm has 5.6, and a laptop 6.3.

- Resolved runs and snapshots, the two forms that can be edited, lose by 2.4x and 3x on the headline workload. On separate machines they
  have a lower median only for scattered edits on the uncapped network.
- Views win with few replicas on a fast network, where the gain was 0.2 to 1.8 s, and on one machine, by 2x to 3x. But a view
  only postpones the merge to the first edit, and a replica would show text that it has not derived from its deltas.
- A node without the engine needs 1 to 2.3 GiB less, and no delta can make it spend CPU on a merge. It also need not guess when a storm
  has ended.

The replica's merge became faster after c532825, which raises that threshold further.

## Wrong guesses

- I expected resolved runs to be about as small as the deltas. An offset near the cursor takes under a byte; a character's identity,
  its deleter and its Fugue depths take four. Each form also repeats the text, but in typing that is 8 of the 35 extra MB.
- From the engine-level sizes I expected shipping to win for scattered edits on our network. It ties.
- The merger first received nothing on the host, which continues a fetch at the end of its log only when it gets credit.
