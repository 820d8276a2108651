# Acknowledgements in the storm

## Problem

On three 8-core nodes, 300 uploads of 620 kB were acknowledged in 2.7 to 4.0 s (p99), and the target is 1.2 s. No replica is ready before the
last upload commits. The host used about 11 CPU seconds, 4 of them for validation, and its node thread stalled for 100 to 200 ms at each
checkpoint, with 10,000 to 17,000 page faults.

## What limits those machines

| Resource | Measured |
| --- | --- |
| Network | One tunnel thread for each machine: 0.27 cores for 100 MB/s received, 0.12 for 100 MB/s sent |
| Memory that was never touched | 300 to 325 MB/s on one thread, 950 to 1,100 MB/s on four. Huge pages are no faster |
| Appending to a file | 250 to 330 MB/s through the page cache, 1,100 to 1,800 MB/s if synced pages are dropped, 1,600 to 2,900 MB/s with direct I/O |

The host's tunnel thread was saturated at 130 MB/s in and 280 MB/s out. By these costs, 186 MB of uploads take at least 0.95 s if the host sends two
copies, and 0.72 s if it sends one. The clients start 0.13 s before the first upload arrives.

## Design

| Change | Reason |
| --- | --- |
| A node is *busy* with 16 offered backlogs or 4 MiB of uncommitted uploads. Large downloads then get 20 MB/s on the host and 50 MB/s on its followers, doubling every 0.5 s after 2 s | Downloads took the link, the processors and the TCP acknowledgements' position in the queue |
| An upload announces its size, and the offer window is removed | That window counted only an offer's sample of eight actors |
| Packets, log records and checkpoints share a large entry's buffer | Each copy faulted on the node thread |
| Two threads touch large buffers before the node needs them, and the log drops large frames from the page cache | Untouched memory is slow, but scales with threads |
| Followers validate uploads when the host's workers are full | Validation was over a third of the host's CPU time |
| The host sends a backlog to one follower, which forwards it to the other | The host's link carried two copies |

[The protocol](../docs/internals/protocol.md) and [the network](../docs/internals/connections.md) describe the mechanisms.

## Results

`measure_large_storms` in `cdg-sim` models links of 700 MB/s, and no CPU time. Figures are milliseconds for the slowest replica.
*Live* is the slowest acknowledgement of another thread.

| Workload | Before | Uploads first | And the chain |
| --- | --- | --- | --- |
| 300 mixed replicas: acknowledged | 955 to 1,017 | 687 | 478 to 485 |
| The same: live | 55 to 76 | 39 to 46 | 31 to 34 |
| 1,000 replicas of 15,000 deltas: acknowledged, no refusal | | | 389 to 394 |
| 48 mixed replicas: ready, rejoined | 255, 983 | 292, 1,022 | 248, 996 |
| 300 typing replicas: acknowledged | 104 | | 96 to 104 |
| 120 typing replicas: rejoined | 370 | | 395 to 408 |
| 60 imports of 6 MB: acknowledged | 1,200 | 1,227 | 1,134 to 1,180 |

With ten storms at once on links of 200 MB/s, nine of 10 replicas each are acknowledged in 139 to 373 ms, and one of 110 that connects first in 541 ms.

On real machines, each figure is one run:

| Build | Acknowledged, p99 | Other threads, p99 |
| --- | --- | --- |
| Before | 2.7 s, 3.4 s | |
| Uploads first, shared buffers | 1.5 to 2.2 s in four runs | 65 to 80 ms |
| And validation by followers, on machines that lost up to a third of their time to the hypervisor | 1.8 s, 2.5 s, 4.0 s | 80 to 140 ms |
| And the chain and prepared buffers | 1.31 s, 1.32 s, 2.2 s, 2.8 s | |

With 300 typing replicas and the nodes on one quiet 32-core machine, the p99 is 1.12 s, 0.21 s and 0.21 s in three runs. It was 6.3 to 10.5 s.

In a storm without downloads on one loaded machine, the host's node thread had 4,700 page faults instead of 25,000 to 30,000. Followers validated 269
of 300 uploads, and the host used 2.3 CPU seconds instead of 3.5.

## Rejected

- **A fixed timeout of 80 ms for a follower's validation.** Under load only 18 of 300 results came in time, so the host did the work twice.
  It now takes work back from a follower that is silent for 100 ms, or after 400 ms.
- **Uploads striped over the nodes.** Each node receives all 186 MB either way, so the computed limit is 0.65 s against the chain's 0.72 s. It was not built.

## Open

In each of those last four runs, the chain carried only 26 to 39 MB of the 186 MB, and the host then sent both copies. One node lost
20 to 50% of its time to the hypervisor, which may be the cause: in the three runs examined it was the middle or the tail, and the tail fell behind at once.
On loopback and in the simulator, the chain carries everything. The host now logs why it aborts a chain. Its gain on real machines is unproven.

The target of 50 ms for other threads is missed on real machines. Their entries share the peer connections with the backlog, where the round trip is
20 to 26 ms during a storm.
