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
| The host sent a backlog to one follower, which forwarded it to the other. [Removed](#the-chain-was-removed) | The host's link carried two copies |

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

## The chain was removed

ef296f54 added it, and 23e65c23 removed it. On real machines it carried 12 to 49% of a storm's bytes, and then aborted, because the tail had rejected
an append or the commit index lagged.

| Observation | Figure |
| --- | --- |
| Uploads that the host received, MB/s: with the chain; after its abort | 91 to 112; 90 to 105 in one run, and 74 to 97; 67 to 87 in another |
| Bytes that the host sent beyond two copies, in four runs | 0, 16, 173 and 240 MB. The tail then applied nothing for up to 3 s, so head views were late |
| A middle follower that lost 2.4 of its 8 cores to the hypervisor | Uploads fell from 140 to 31 to 41 MB/s for 0.6 s. With two copies, the faster follower commits |

A chain that held would gain 10 to 20%, and only with a fast middle follower.

**One follower first, and the other after the uploads,** was not built either. A run in which a follower was paused after 1.2 s shows its gain: the other received 52 to 78 MB/s
before and 58 to 93 after. The costs above predict 22%, because receiving costs the tunnel twice as much as sending. The second copy would then compete with the transcripts, delay
one merger, and have to be sent before any commit if the first follower failed.

## Packets, lanes and order

| Change | Evidence | Gain by itself |
| --- | --- | --- |
| A turn of a cached download costs a busy host at least 16 KiB of its budget | Each upload caused a write to each session. One host received 95 MB/s in a cached storm and 140 in a direct one, with its tunnel thread at 0.85 cores in both | Simulated, 300 replicas, with 32 KiB: 50,191 writes during the uploads became 15,841 (direct: 14,470). With 160 replicas: 10,112 became 5,831, and 6,503 with 16 KiB |
| The host's budget doubles from 5 s on, not 2 s | A slow host needs longer than 2 s | Not measured |
| A backlog has its own connection to each follower | Live edits of every shard waited behind up to 18 MiB | Simulated: the slowest live edit of another shard took 41 ms instead of 90. The storm's own shard gains nothing |
| Peers get 320 KiB in a write, not 64 | Five writes for each piece | Not measured |
| Transfers alternate between the oldest and the newest announcement | In the runs below, the last acknowledgements came from the same few machines, which lost 3 to 6 cores to the hypervisor. They started to send last, and had no idle core when their turn came. The last one followed the 270th by 0.3 to 0.8 s | Not measured |
| A listener pings after 0.4 s, not 3 s, while its cache is connected | Replicas that were already acknowledged noticed a silent host last | Simulated: a silent host adds 2.1 s instead of 3.2. A killed host adds 0.2 s, and a silent follower nothing |

The first four, with 32 KiB a turn, ran on machines whose raw TCP was 328, 539 and 685 MB/s, and whose hosts lost 10 to 37% of their cores (648312a6). One run each:

| Storm | Acknowledged, p99, s |
| --- | --- |
| Cached, on each host | 2.96, 2.39, 2.75; 4.48 beside fleet traffic |
| Direct, on the last of those | 2.29 |
| The host is killed; a follower is paused | 4.3; 3.7 |

The hosts' tunnel threads used 0.5 to 0.7 cores, for 9,000 to 13,000 packets a second each way. Replicas began to store files parts about 0.8 s later than before, so the least cost of a turn was halved.
Beside the storm, other threads' p99 by second reached 238 ms, against 21 to 106 ms in that run's first 24 s, which probably precede the storm.

## What stands in the way

The target of 1.2 s is missed. A host receives 70 to 120 MB/s while it sends two copies and 50 to 80 MB/s of downloads, and the first uploads arrive after 0.3 s. Every byte passes one tunnel
thread. A host that loses half of its cores keeps its shard.

What a killed host adds is mostly after the uploads: the new host sent 500 MB directly in 2 s while replicas became ready, probably the messages that they read. Those now go through the caches.
