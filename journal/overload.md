# Recovery on slow disks

Three nodes on separate VMs, with TLS and disks capped at 3,000 IOPS and 125 MiB/s. Each figure is one run unless several are given.
Several changes were measured only together.

## Reboot and rebuild

The load is `cdg-bench fleet --mode mixed --scale 0.1`. A reboot lasts 180 s, in which about 900 MiB are uploaded: 7 s of the disk.

| Version | Stored | Healthy after the reboot | Rebuild |
| --- | --- | --- | --- |
| Before, with `--mode zipf` | 2.3 GB | 31 s | 57 MiB/s |
| Sorted journal reads, shared checkpoints, sealing at the flush, paced compactions | 4 GB | 10 s | 88 MiB/s |
| The same | 20 GB | 20 s | 40 MiB/s |
| And requests to all sources, and one erasure for all finished journals | 20 GB | 10 s | 90 MiB/s |

- A compaction at full speed delays log syncs, so its rate follows the number of excess layers. A fixed rate would fall behind in a rebuild.
- [Sealing at each flush](node-storage.md) was rejected for its small files. A transfer writes long runs of few shards, so such a flush does seal.
- Delaying erasures by a minute also kept full disks full after `add-node`. With low space there is no delay.

## 30,000 replicas return after 40 s

The load is `fleet --mode zipf --threads 15000`, 1.25M deltas/s, on 8-core nodes. The floor is about 5 s: up to 3 s until the next probe, then
0.8 s of handshakes beside 2.4 s to write 150 MB twice.

| Version | Until p99 is normal |
| --- | --- |
| Before | 23 s |
| A connection that only receives stays suspected | over 36 s, with 84,000 handshakes |
| And one handshake for each client, and a reset of the old connection | 20 s, 21 s |
| The same on uncapped disks | 29 s |
| The same as 18 separate fleets, so that no thread has 1% of the load | 25 s |
| The same at half the rate | 6.5 s |

Wrong guess: the tail was attributed to the generator's hottest replicas, but the separate fleets have it too. At the full rate a node already uses
5.2 cores, 85 MiB/s of its disk and 100,000 packets/s, near where the VMs' network drops packets. Which of these sets the tail was not determined.

## A pause of 3 s

The shards that a paused node had lost came back while their clients were still arriving at the other nodes. They now come back after the
time that a handover of all shards takes. At half the rate, the worst p99 of a second fell from 3.2, 3.4 and 3.5 s to 2.2, 2.4 and 2.3 s.
At the full rate it is 3.9, 4.5 and 4.3 s.

## The index worker

It downloaded a whole thread from its host after each quiet period, which doubled what a returning node received. It now reads its own
node's replica, and keeps recent documents, so that it merges only new entries. Extraction still visits the whole history.
