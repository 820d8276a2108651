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

## Waiting for a core

`scripts/benchmark-fleet --node-cores 6 --workers 4 --duration-s 7` at 1.25 million deltas/s, with one build and temporary switches. The script now reports each thread's time in the run queue.
With a socket worker for each core, those waited 27 to 36 µs for each upload, peer workers 11 to 13, the log 5 to 6 and the node thread 4 to 6.

The machine's virtual processors waited for the hypervisor, which changes the latency more than any switch. Figures are p50 / p99 in ms, one for each run.

| Variant | They waited 90 to 215 s in 40 s | They waited 4 to 36 s; 99 to 172 s with a star |
| --- | --- | --- |
| Before | 53 / 209, 39 / 116 | 11.1 / 36, 11.4 / 34, 20 / 56* |
| The node thread sorts memtables, as it did | 37 / 130, 35 / 115 | |
| Short time slices for the node, log and peer threads, and niceness 10 for other jobs | 47 / 131, 35 / 116 | |
| Three socket workers and those priorities; with huge pages; without the turn limit | 23 / 72; 18 / 72 | |
| The same without the index worker and the audit of downloads | 26 / 85 | |
| Three socket workers and those priorities, on tmpfs, in a quiet moment | 4.0 / 18 | |
| **Three socket workers, and handshakes on their own threads** | | 12.3 / 78, 7.9 / 31, 16 / 52* |
| And 48 KiB of client frames in a turn, not 512 | | 11.0 / 32, 13 / 53, 38 / 193* |
| And 16 KiB | | 10.4 / 46, 24 / 67*, 41 / 137* |
| And 48 KiB, with those priorities | | 6.9 / 26, 8.4 / 35*, 9.3 / 61* |

| Change | Decision |
| --- | --- |
| The reader of a snapshot sorts the memtable | Kept. The index worker made the node thread sort up to 256 shards at once. Turns of 25 to 100 ms fell from 11 and 13 in a run to 0, 0, 0 and 5, and the node thread from 20.2 to 18.3 µs for each upload |
| Half as many socket workers as cores | Kept, for its gain under a busy hypervisor and in the recovery below. On a quiet machine it is within the noise. Alone, it could not open 50,000 connections within 8 s in 10 of 18 runs, so handshakes have their own threads. All 13 such runs connected, but they were allowed 11 s |
| Short time slices | Added in e4a2ad9e and removed in fdd311f5. With all nodes on four cores that other work saturated, the median rose from 21 and 27 ms to 160 and 133. The gain above was measured only together with niceness, which would starve validation on a shared machine |
| Fewer client frames in a turn | No gain. The guess was that large batches move through the threads in waves |
| The index worker and the audit | No effect on latency that these runs can show. Together they cost a node about 50 MiB |

CPU time for each upload is 92 to 117 µs in every variant: 49 to 58 in socket workers, and 17 to 24 in the node thread. Both profiles are flat. On the node thread, Raft is 26%,
accepting an upload 12%, applying it 16%, and waking other threads 12%. In socket workers, writes are 31%, decoding and validation 20% and reads 13%.

## Recovery from a cut

`--fault cut --threads 15000 --duration-s 66` drops all client packets for 40 s. One run each:

| | The oldest saves are acknowledged, p99 | p99 of the saves 25 s after the cut |
| --- | --- | --- |
| Before | 23 s after the cut | 10.2 s |
| Three socket workers, handshake threads and 48 KiB turns | 18 s | 5.3 s |

The target of 6 s is missed by far. The steady load takes 3.7 of a node's 6 cores, so the rest would need about a minute for 40 s of it, were waiting saves not joined.

## Memory against release 0.3.1

Peak MiB of a node, one run each, for 0.3.1 and 314628cb:

| Connections; uploads/s | 0.3.1 | Later |
| --- | --- | --- |
| 1,000; 100 | 47 to 49 | 61 to 63 |
| 16,000; 100 | 155 to 156 | 183 to 187 |
| 1,000; 10,000 | 109 to 115 | 124 to 134 |

So the difference is 14 MiB, plus about 3 KiB for each of a node's connections, which is 65 MiB at 50,000. Switching off the index worker or the audit changed 16,000 connections by under 5 MiB,
at 100 and at 8,000 uploads/s. The allocations behind the 3 KiB were not found. Growth under long load was not measured.
