# Storm pacing: other threads' latency

## Problem

During a storm, the acknowledgement p99 of other threads rose from 13 ms to between 0.3 and 2 s. The target is 2x. The
storm's own acknowledgements had the same tail.

Unless a table says otherwise, runs used 3 nodes of 8 virtual cores, TLS, and 300 clients on 12 machines that uploaded and
downloaded but neither stored nor merged. Live traffic was 4,000 uploads/s over 500 threads, with a p99 of 10 to 20 ms before
the storm. The network is a tunnel with a 2 ms round trip. *Live* is the acknowledgement p99 of other threads from the storm's
start to its last byte. Figures are p99 in ms, one for each run; each table had new machines.

## Cause

The worst case reproduced whenever the slowest node (380 MB/s) was the host. `ss -ti` on that host, every 50 ms:

| Replication connection | Before | From 0.2 to 1.2 s |
| --- | --- | --- |
| Round trip | 1 to 5 ms | 50 to 96 ms |
| Congestion window | 18 segments | 12 to 18 segments, nearly always full |
| Unsent bytes | 0 | 0.6 to 2.8 MB |
| Throughput | | 10 MB/s |
| Retransmissions | 0 | 0 |

Downloads start with the first commit and fill the link's queue. The replication connection is then one flow among a hundred,
and needs 1.4 s for the storm's 14.6 MB. Every shard's live entries wait behind those bytes on that connection. After the
uploads, the queue alone kept live p99 near 150 ms.

A smaller cause: node thread turns took multiples of 8 ms, the time for the first access to a 2 MiB huge page on these machines.

## Options

The variants were temporary switches in one build. With the slow node as host:

| Option | Live | Storm acknowledged | Last byte |
| --- | --- | --- | --- |
| No pacing | 1,638, 1,229 | 2,152, 1,618 | 3,238, 2,961 |
| CUBIC instead of BBR between nodes | 819 | 1,484 | 2,829 |
| Upload window of 1 MiB, each frame counted for at most 50 ms | 991 | 1,995 | 3,053 |
| That, and a fixed download window of 5 MiB, with probes on their own connection | 311, 143 | 1,003, 800 | 3,013, 3,171 |
| That, with an adaptive window and a 4 ms target (and CUBIC between nodes) | 631 | 1,467 | 3,406 |

In the last run a probe's round trip was 7 ms while the replication connection to the same peer took 200 ms: this network
queues some flows apart, as `fq_codel` would. So probes moved to the replication connection itself. With that, the upload
window, and raw TCP at 686 + 662 + 531 MB/s:

| Download window | Live | Same shard | Storm acknowledged | Last byte |
| --- | --- | --- | --- | --- |
| No pacing | 248, 1,065 | 307, 1,040 | 685, 1,359 | 2,669, 2,657 |
| **7 ms target** | 57, 68 | 66, 60 | 318, 303 | 2,706, 2,426 |
| 6 ms target | 60, 73 | 59, 68 | 338, 317 | 2,583, 2,601 |
| 4 ms target | 66, 51 | 74, 61 | 331, 348 | 2,922, 2,887 |
| 2 ms target | 69, 44 | 91, 55 | 319, 299 | 3,544, 3,183 |
| Fixed at 1 MiB, with a 256 KiB upload window and 96 KiB turns | 23, 45 | 33, 89 | 642, 905 | 4,180, 5,984 |

With 38 machines of real replicas, live p99 was still 135 to 164 ms. More machines deliver their uploads faster, and a UDP echo
to the host took up to 100 ms in the first 0.1 s. So the host also limits the rate at which it answers offers. With 30 client
machines, and raw TCP at 865 + 834 + 784 MB/s:

| Offers answered | Live | Same shard | Storm acknowledged | Last byte |
| --- | --- | --- | --- | --- |
| At once | 110, 97, 64 | 139, 93, 67 | 409, 385, 326 | 2,291, 2,395, 2,288 |
| 60M deltas/s | 67, 71, 62 | 79, 94, 58 | 333, 393, 295 | 2,223, 2,316, 2,484 |
| **42M deltas/s** | 59, 55, 51 | 60, 59, 42 | 358, 357, 349 | 2,293, 2,246, 2,230 |
| 60M deltas/s, with a 512 KiB upload window and a minimum of 20 MB/s | 83, 76, 51 | 56, 73, 52 | 689, 611, 596 | 2,568, 2,125, 2,134 |

The cost, on the same machines without live traffic (the raw TCP roofline is 1,600 ms; offers at 60M deltas/s):

| Build | Storm acknowledged | Last byte | Its mean |
| --- | --- | --- | --- |
| No pacing (87b21b0) | 763, 857, 1,279, 899 | 1,836, 1,923, 2,333, 2,083 | 2,044 |
| Paced | 333, 501, 341, 528 | 1,989, 2,255, 2,193, 2,185 | 2,156 |
| **Paced, with one write and one credit request for each turn** (9cd4e2b) | 299, 385, 314, 314 | 1,942, 2,123, 2,063, 2,243 | 2,093 |
| The same with turns of 512 KiB | 409, 331, 317, 348 | 2,142, 2,236, 2,072, 2,056 | 2,127 |
| Paced, with 2.5 times the target | 418, 398, 395, 420 | 2,038, 2,149, 2,257, 2,219 | 2,166 |

The differences in the last column are within the spread of the runs.

## Decision

On this network, latency and throughput conflict even without cdg: a UDP echo beside raw TCP took 2.5 ms at 64% of the
capacity, and 12 ms at 100%. An acknowledgement passes three such queues. The fixed 1 MiB row is 2.2x and 2.7x (1.6x after its first
0.5 s), but costs 1.6 s or more of rejoin time, which is the figure that matters most. The default is therefore the shortest
queue that keeps the link full. `bulk_window_mib = 1` selects that row's download window.

A fixed upload window failed on one overloaded machine, where commits are slow: the storm's acknowledgement p99 went from 1.4
to 7.0 s (that build also had only two decoder threads). Hence the minimum rate.

Turning huge pages off in nodes halved a host's memory, from 225 to 103 MiB.

No gain beyond the noise: CUBIC for clients, 2 or 4 client workers, 3 decoder threads, a 512 KiB window
for each client, a lower gain, and a fixed rate beside the window.

## What remains

The full `agent` storm uploads 204 MB. Its one run had an acknowledgement p99 of 8.1 s, against 1.2 s for the host's link. The
likely limit is the replication connection's congestion window, about 1 MB, over a loaded round trip. That is not confirmed.

## Wrong guesses

- Retransmission timeouts on the replication connections. The sampled run had no retransmission there.
- Pacing the uploads would be enough. It moves the wait out of the replication connection only if that connection gets its
  bandwidth.
- A node's link is one first-in, first-out queue, so any connection can measure it.

## Long storms

The window was tuned on storms of 2 s. In the 30 s of `mixed`, live p99 was 90 to 190 ms in each second after the uploads. A log of the
probes showed why: sockets still held downloads when the window was drained, so "unloaded" probes took 5 to 10 ms more, that became the
baseline, and the window grew to 15 to 40 MB. The baseline now rises during downloads only as fast as clocks diverge. In one run, live
p99 was then 62 to 139 ms, and rejoin 33.4 s against 32.8 and 33.6.
