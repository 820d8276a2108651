# Pacing and the fleet's tail

## Problem

The fleet's targets are an acknowledgement p99 of 5 ms and 50 µs of node CPU time for each upload. To save wake-ups, both the node thread and
the socket workers waited between turns, and an upload waited at each of them.

## Method

`scripts/benchmark-fleet --node-cores 6 --workers 4` on one 32-core machine. Its virtual processors waited 290 to 400 s in all for the hypervisor,
and each row is one run, so only large differences count.

| Load | Socket workers | p50, ms | p99, ms | Node CPU for each upload, µs |
| --- | --- | --- | --- | --- |
| 1.25 million deltas/s | Paced | 42.5 | 467 | 97 |
| | Paced, huge pages, raised priority | 10.6 | 47 | 94.5 |
| | Not paced | 12.4 | 203 | 99 |
| | Not paced, three workers, raised priority | 5.9 | 46 | 109 |
| | Two workers, huge pages, no pacing of the node thread either | 5.7 | 69 | 106 |
| 35,000 uploads/s | Paced | 8.3 | 25; 19 to 28 in each second | 196 |
| | Not paced, three workers, raised priority | 2.8 | 29; 5 to 10 in each second but one | 211 |

A later comparison on a quiet machine has three runs of each build. The builds also differ in other changes, such as those of the log.

| Load | Socket workers | p50, ms | p99, ms | Node CPU for each upload, µs |
| --- | --- | --- | --- | --- |
| 1.25 million deltas/s | Paced | 8.6 to 9.1 | 26 to 36 | 93 to 95 |
| | Not paced | 6.4 to 6.5 | 17 to 21 | 111 to 113 |
| 35,000 uploads/s | Paced | 4.5 to 4.7 | 9.3 to 10.2 | 156 to 163 |
| | Not paced | 2.7 to 2.8 | 6.4 to 6.5 | 217 to 224 |

At the higher load, the p99 of a typical second is 17 to 20 ms in both builds. Only the earlier build has one second of 71 to 97 ms in each run.

## Decision

The socket workers are no longer paced: the median falls by 25 to 40%, for 20 to 36% more CPU time.
The node thread still starts a turn at most
every 200 µs. Huge pages, priorities and fewer workers were not kept, because these runs cannot separate their effect from the noise.

## Where the CPU time goes

| Threads | Share | Largest parts |
| --- | --- | --- |
| Client sockets | 37.5% | Kernel 12.8%, Tokio 7.3%, TLS 3.6%, allocation 3.5% |
| Node | 26.8% | Raft 5.8%, host 3.6% |
| Peer sockets | 15.2% | |
| Joins | 10.8% | |
| Flushes | 6.2% | |
| Log | 3.6% | |

The profile is flat, and both targets are missed. The next step is event loops that own shards and their sockets, which removes the handoffs between
the first three rows. It was not built.
