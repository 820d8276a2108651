# Fleet traffic: CPU for each upload, failover and scale-out

## Problem

The first fleet run on three 8-core VMs held 104,000 uploads/s (1.25M deltas/s) over 50,000
plaintext connections, but the node thread was 80% busy and the acknowledgement p99 was 147 ms, against
a target of 10 ms. With TLS, opening the connections took 12 to 18 s.

Three setups were used. CPU is summed over all nodes and divided by the offered uploads.

| Setup | Properties |
| --- | --- |
| VMs | 8 cores a node. Traffic passes through a single-threaded tunnel process on each VM. At the full rate, a UDP echo between two VMs takes 6 to 19 ms at p50 and 20 to 67 ms at p99. |
| Idle machine | 32 cores and loopback: 8 cores for each node and 8 for the load (`scripts/benchmark-fleet`). |
| Shared machine | The same, with a load average of 15 to 50 from other work. |

An acknowledgement needs two round trips and one sync, so latency on the VMs mostly measures the
tunnel: at only 1,000 uploads/s the p99 was already 11 ms. The first guess, that the node thread
caused the 147 ms and several node threads were needed, was wrong. With that thread reduced to 50%,
the p99 was 141 ms. One node thread remains.

## Changes to the steady state

Single runs unless three figures are given. On the VMs, total CPU varies by about 3% between runs.

| Change | Commit | Setup | Without | With |
| --- | --- | --- | --- | --- |
| X25519 and P-256 instead of the libraries' default, P-384 | `0c2faba`, `f30eef6` | VMs | P-384 took three quarters of the client workers' time while connecting | 50,000 connections open within 12 s in every run |
| Broadcast entries up to 32 KiB at commit, instead of reading them from the store | `0dcde1d` | VMs | node thread 20.1 µs | 17.3 µs |
| Reuse log files ([node-storage.md](node-storage.md)) | `cac0700` | VMs | log sync p99 11.5 ms | 5.4 to 7.7 ms |
| Double the idle ping interval from 2 s up to 16 s | `4fd822f` | VMs | client workers 39.4 µs | 36.9 to 38.6 µs |
| Reuse packet buffers, cache the write role | `97b5128` | VMs | node thread 18.7 µs | 17.9 to 18.4 µs, near the noise |
| At most 2,500 node turns a second, after a burst of 64 | `efb033e` | shared, 52,000 uploads/s | total 118, 133, 137 µs | 109, 113, 118 µs |
| The last five together | `d5a15fe` to `01ac1ce` | idle, plaintext | p99 77.8, 24.8, 20.7 ms; total 109, 104, 102 µs | p99 16.0, 16.9, 17.4 ms; total 92, 91, 93 µs |

Costs:

- Pacing added 0.9 ms to the p50 in two of three pairs. On the VMs it saved only 2%, and a 1 ms
  interval saved 10% for 2.6 ms more.
- After a silent cut, a replica that only listens notices later: the slowest edit became visible
  after 5.6 s, and the bound is 17 s. A replica that saves still reconnects after 1.5 s.

Tried as temporary switches, and not kept:

| Variant | Result |
| --- | --- |
| No repacking of small entries | Node thread 17.3 to 14.8 µs, and its p99 turn 4.9 to 3.2 ms. That bounds the gain of moving it to another thread, which is not built. |
| Four client workers instead of eight | 68.0 to 66.3 µs, within the noise. |
| The allocator never returns memory | 68.0 to 65.4 µs. |
| zstd level -1 and 16 MiB sync steps for segments | 1.3 µs less user time in the flush, and no change in total. |

What remains on the idle machine: of 92 µs, 49 are the client workers (one read and two writes for
each upload), 18 the node threads, 12 flush and compaction, 10 the peer connections and 4 the log.
The load generator's own lag is 2.4 to 2.8 ms of the p99. Giving each of its event loops one core
was meant to reduce that. Instead the lag reached 1 s, and `3cb56fa` reverted the change.

## The latency tail

Idle machine, TLS, a user token, 1.25M deltas/s over 50,000 connections, 6 cores for each node and 14
for the load. The three nodes share one virtual disk. Each figure is one run, as p50 / p99 in ms. Equal
builds differ by several ms at p99, so only the large differences mean much. The first row already has
repacking on its own thread (`6876841`), bounded memtable sorts (`b944ba1`) and one read for each
client event (`534b6c3`).

| Variant | Acknowledged | Decision |
| --- | --- | --- |
| Start | 4.6 / 19.2, 5.5 / 17.4 | |
| No huge pages | 5.2 / 26.9 (the generator stalled) | |
| Freed memory is never returned | 4.6 / 16.1 | Kept, with a delay of 60 s (`2e7b05e`) |
| Both | 4.5 / 12.3 | Kept (`0a29640`) |
| Memory never returned; 150 µs between turns, not 400 | 3.6 / 23.0 (the generator stalled); 6% more CPU | 200 µs (`540b926`) |
| Memory never returned; data on tmpfs | 3.3 / 6.7 | Shows that the disk causes most of the tail |

The second series has those three changes, and frees an obsolete segment in 1 MiB steps (`f1df905`).
A star marks a run in which the virtual CPUs waited over 10 s for the host's.

| Variant | Acknowledged | Decision |
| --- | --- | --- |
| As shipped | 3.7 / 8.7, 4.7 / 17.7*, 3.9 / 36 (generator lag 26) | |
| Segments removed in one step | 3.7 / 11.5, 7.0 / 21.0* | Rejected: most removals were followed by several log syncs of 8 to 16 ms, which were rare with steps |
| Segments synced every 256 KiB, not 1 MiB | 4.0 / 9.0, 5.7 / 108* (generator lag 92) | No clear gain |
| The same every 4 MiB | 3.9 / 10.6 | No gain |
| No compaction | 3.9 / 10.4; 10% less CPU | So throttling it would gain little |
| Three client workers, not six | 3.3 / 11.1; 3% less CPU | Not kept: handshakes need the workers after a failover |

Wrong guesses:

- **Repacking and sorting on the node thread cause the tail.** After both had moved, the p99 was no
  better than the earlier plaintext figure. Repacking now takes 2 µs of each upload on another thread.
  These changes were not timed one by one.
- **CPU for each upload would fall.** It is 117 µs, against 105 at the start of the first series: shorter
  turns cost more, and longer runs reach the second tier of compaction. Half of it is the client workers.
- **The same changes would help on the VMs.** With 400 µs turns, one cluster gave a p99 of 156 ms, 109
  without huge pages and 110 with memory kept. The final build gave 195, 250 and 336 on other VMs, beside
  five more loaded clusters. The two were not alternated, so a cost of shorter turns is not ruled out.
  There a commit takes 20 to 31 ms on average, although a log sync takes under 2: each tunnel carries
  about 200,000 TCP segments a second.

Runs that did not finish had two causes that could be reproduced. On one machine, `connect` spent 74% of
the generator's time in search of an ephemeral port, so the script now widens the range in its own network
namespace (`1143846`). And a replica that a full node refused retried silently for 300 s; it now fails at
the start time with the refusal (`c4ff9d7`), which the node counts and logs (`b9ae498`). The earlier run
whose error was lost could not be traced.

## Reconnection

Every client of a shard reconnects when its leader changes. On the VMs, 11,000 simultaneous TLS
handshakes made the tunnel drop packets, so clients timed out and started again.

| Change | Commit | Setup | Without | With |
| --- | --- | --- | --- | --- |
| A session that opens during an election waits up to 500 ms, instead of being refused | `825236f` | shared, 25,000 connections, one node killed; p99 of the following second | 1,278, 1,081, 1,130 ms | 893, 975, 1,130 ms |
| The same, p99 of the second after that | | | 631, 655, 532 ms | 240, 150, 393 ms |
| The same | | VMs, 34,000 connections; p99 of the worst second | 2.9, 3.6, 3.8 s | 1.6 s, 5.6 s, and one run that did not finish |
| Planned handovers move about 2,500 connections a second | `467773e` | VMs, 34,000 connections, rolling restart; p99 over 45 s | 3.5, 4.7, 5.0 s | 1.1, 0.3, 0.6 s |

The cost of paced handovers is a slower shutdown: at least one shard moves every 100 ms.

Commit `b075ef5` made four changes, which were measured only together. The host names its successor, so a
client needs one handshake. Clients that only listen wait for up to 3 s. A node holds a session while its leader
is silent, instead of redirecting to it. And the token cache lasts 5 s instead of 2, so that it survives the loss
of the token shard's host; `cdg token revoke` takes that much longer.

| One node killed at 1.25M deltas/s | Connection attempts for each lost connection | p99 of the worst second |
| --- | --- | --- |
| Before, 4 VMs, 50,000 connections | 4.1 | 3.9 s |
| After, 5 VMs, 50,000 connections (attempts include later balancing) | 1.6, 1.7, 2.2 | 1.38, 0.77, 1.51 s |
| After, idle machine, 3 nodes, 34,000 connections | 1.3, 1.2, 1.2 | 0.61, 0.41, 0.44 s |

The cluster sizes differ because of the descriptor limit; see [placement.md](placement.md). The successor is named
once, when the session opens, so it can be stale after a membership change: a crash soon after one took 1.2 to 2.0 s.
TLS resumption across nodes was not built. It saves signatures but no round trip, and the VMs were limited by packets.

## Scale-out

With 8,000 connections and 417,000 offered deltas/s for each node, 3, 12 and 30 VMs acknowledged
1.25M, 4.95M and 11.3M deltas/s over 10 s. CPU for each upload did not grow with the cluster: at half
that rate it was 100 to 114, 96 and 97 µs. Latency did grow: the p99 was 164, 442 and 7,537 ms, and
the 30 nodes were accumulating a backlog. A UDP echo beside the load took up to 14, 29 and 552 ms at
p50 while the node threads stayed under 75%, so the network was saturated. How the system scales on a
faster network is not measured.

The first attempt used 16,700 connections for each node. The VMs' descriptor limit allows 17,952,
and a node that leads 9 of 256 shards gets 17,600 on average. No 30-node run finished connecting in
time, and two of three 12-node runs at the full rate did not finish. The limit is the likely cause,
but refusals were not counted. With half the connections, every run finished.

These runs had random followers. [placement.md](placement.md) continues from here.

## One project, with blobs and one-shot syncs

The `mixed` fleet could not even connect in time at first: five nodes completed about 1,100 syncs a second, and fewer with longer turns. Every sync of a store with blobs
asks for the project's redactions, and all blob jobs shared one slot in the fair queue, so a worker took one job for each turn of the node thread. With a slot for each
connection, 50,000 replicas connect within the 24 s allowed.

Scale-out, on 4-core VMs with 42,000 deltas/s and 1,700 connections for each node. One run each; the p99 is the median of 16 single seconds.

| Nodes | Deltas/s | Acknowledgement p99, ms | Generator lag p99, ms | UDP echo beside the load, p50 / p99, ms | CPU for each upload, µs |
| --- | --- | --- | --- | --- | --- |
| 3 | 125,000 | 27 | 6 | 2.7 / 16 | 348 |
| 12 | 500,000 | 81; 99 in a later, shorter run | 21 | 4.5 / 26 | 362 |
| 30 | 1,250,000 | 129 | 26 | 4.3 / 24 | 342 |

Throughput and CPU scale linearly, but not at an equal p99. Under Zipf's law the busiest thread grows with the fleet, to three times a node's mean load on 30
nodes, and one host must serve it. That is the likely cause, with the generator's lag on the same thread; it was not isolated. CPU for each upload is
high because little is batched at this rate: five 8-core VMs took 170 µs at 250,000 deltas/s each.

With 4.4M dormant threads on one 8-core VM, a killed node was healthy again after 0.61 to 0.74 s, and a first sync took 3.9 ms at p50 and 8.0 at p99.
While the threads were created, a node peaked at 384 MiB, and its index worker reached 1.3 GB.
