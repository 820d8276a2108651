# The upload phase of the `mixed` storm

## Problem

Rejoin was 3 s above its floor, acknowledgements took 2.8 to 3.7 s, and some replicas sent their backlog twice. All 300 uploads
shared the host, so its 64 MiB limit refused some, and nearly all committed at the end. Until then the links had little to carry.

The floor of that phase is 0.6 s for the host's link (181 MB to each of two followers), and about 1 s for validating 812 MB of
text on five of its cores.

## Method

Three 8-core virtual machines ran the nodes. Six more ran 300 clients that uploaded compressed backlogs and stored all files parts,
without merging. Raw TCP would deliver those parts in about 4 s. Figures are p99 in seconds, one for each run. Runs differ by a
second with the machine that happens to be the host, so only the last two tables, which kept the host, separate small effects.

## Causes

| Observation | Cause |
| --- | --- |
| 2 MB unsent on each replication connection, a congestion window of 1.5 MB, and round trips of 20 to 40 ms | The followers' downloads delay their TCP acknowledgements, and BBR sizes the window for the unloaded 3 ms. That allows 50 to 70 MB/s. |
| The host uses 5 to 7 of 8 cores | Validation 2.5, the network's tunnel about 1, client connections 0.8, the node thread 0.6, the flush 0.5 |
| The node thread stalls for up to a second in a new process | Probably first accesses to memory, which these machines serve at about 200 MB/s |

## Options

With different hosts:

| Downloads from a follower while it replicates a backlog | Acknowledged | Last files part |
| --- | --- | --- |
| **Not limited** | 3.0, 2.8 | 6.7, 7.1 |
| 300 MB/s | 3.8, 3.5 | 7.7, 7.8 |
| 150 MB/s | 1.7, 2.1 | 7.4, 7.9 |

A low limit shortens acknowledgements, but a follower that has fallen behind stays limited for seconds. Rejoin matters more.

With one host, and the window for large frames at 64 MiB:

| Option | Acknowledged | Last files part |
| --- | --- | --- |
| 24 slots | 2.1, 2.4 | 6.4, 7.0 |
| And CUBIC between nodes | 2.2, 2.8 | 7.1, 7.3 |
| That, and 200 instead of 50 MB/s of downloads from the host | 3.7 | 8.0 |
| CUBIC, 48 slots, and direct I/O for segments | 3.9 | 8.6 |

With one host, the default window of 4 MiB, and direct I/O for the log unless stated:

| Option | Acknowledged | Last files part |
| --- | --- | --- |
| No slots | 2.6, 2.8 | 7.6, 8.3 |
| 24 slots for at most 100 ms | 2.5, 2.6 | 6.9, 6.7 |
| **The same, with a buffered log** | 2.2, 2.7 | 6.6, 6.8 |
| 12 slots for at most 200 ms | 4.0, 4.0 | 6.8, 7.5 |
| 24 slots, and 5 MB/s of downloads from the host | 3.1, 3.0 | 7.0, 7.2 |
| 24 slots, and no relayed session: direct; buffered log | 2.8; 2.2 | 7.0; 6.5 |

Slots bring the files a second earlier, and no run repeated an upload. No option brought acknowledgements to 1.5 s.

`dd` wrote 140 to 200 MB/s through the page cache of these machines and 0.5 to 2 GB/s past it, so the log looked like the limit. Direct I/O
for it (f556db6) gained nothing, and the commit that added this file removed it. Replicas keep it for transcripts.

## Bytes

Megabytes of code + message text for the whole storm, extrapolated from ten backlogs, and CPU time for one backlog:

| zstd | Size | Time |
| --- | --- | --- |
| Level 9 | 21.2 + 122.4 | 96 ms |
| Level 12 | 20.9 + 120.5 | 207 ms |
| **Level 9 with 64 candidates, matches from 6 bytes, and 2^20 hash entries** | 21.0 + 119.5 | 64 ms |
| Optimal parsing with 8 candidates | 20.7 + 116.8 | 863 ms |

The chosen setting also saves 1.4 to 1.8% of 2.8 MB of git's manual, of cargo's source and of requests' patches. It loses 0.4% on 320 kB of
source, so it starts at 1 MiB. On one backlog, bzip3 saved 2.5% in four times the time, and xz 7% in twenty times. By calculation, times and
external IDs are each within about 1 MB of their entropy.

## Twelve nodes

Every relayed download had 256 KiB of credit, its share of the host's 48 MiB, although it leaves through another link. At a loaded round
trip of 25 ms that is 10 MB/s. A relayed download now counts as a sixth. With that and the slots, one run rejoined in 13.3 s, against 14.7 and
25.3 s on other machines before.

On another set, the host of that run could send only 180 MB/s, and it supplied all eleven other nodes: rejoin took 20.8 s. Members now relay
from a follower, so the host sends two copies.

## Relayed uploads

The clients of the tables above showed no cost of relaying. With 300 real replicas and one slow follower, the host had committed its
direct uploads after 3 s, and the last acknowledgements came after 5.7, 7.2 and 8.2 s. A relay forwards all its uploads on one
connection, which competes with a hundred of its own downloads; that cause was inferred, not observed on the socket. A nearby client with 10,000 or more
unacknowledged deltas now waits up to 250 ms for a connection to the host.

## Site nodes

Three site nodes got about 150, 110 and 40 clients, because a new client keeps the connection that answers first. The first was idle
after 20 s, and rejoin took 70 s. Clients now map the host's sources to their site nodes, so the host's balancing applies to those.

## The final runs

The figures of ab978db are in docs/performance.md. Balancing took the site storm from 70 s to 31 s, with about 700 MB on the link in each run.
The slowest acknowledgements fell from 4.4–8.2 s to 3.4–4.5 s, on other machines. Three things remain unexplained:

- The first `mixed` run took 28.4 s, and the next two 35.6 and 36.3 s. In the third, the nodes sent at a fraction of their rate for the first
  4 to 8 s and more slowly afterwards, and one lost about half a core to other guests.
- After a follower was killed, one survivor was nearly idle from 34 s on, while the other served its last clients until 46 s.
  Downloads are not balanced again.
- From a site without site nodes, the median acknowledgement took 0.38 s and the p99 8.4 s.

## The published figures before caches

300 replicas with 50,000 offline deltas each rejoin the deep thread: `cdg-bench storm --profile P --server ... --thread ... --range ...`.
The setup is AMD EPYC virtual machines with 8 cores: three nodes with TLS, and 38 machines with one core for each replica. Their speeds differ
by up to 2x, and their traffic passes through a tunnel that uses their cores. Raw TCP from the three nodes totalled 2.12 and 2.03 GB/s in
two 4 s samples. Floors follow from the first, and the targets for rejoin and ready in the first table are scaled to it from 2.2 GB/s.

Times are p99 in seconds, for ab978db. Every replica's files were verified in every run, and its state hash in each profile's first run.
Version 0.1 ran on the same machines after those runs. It does not edit before it counts as rejoined.

| Profile | Rejoin | Floor; target | Ready | Floor; target | Acknowledged; target | Replica MiB; target |
| --- | --- | --- | --- | --- | --- | --- |
| **`mixed`** | **28.4, 35.6, 36.3** | 25.7; 25.9 | 9.6, 11.6, 12.7 | 3.9; 4.7 | 3.4–4.5; 1.5 | 387–391 |
| Through `cdg rpc` | 35.2 | | 13.5 | | 4.0 | 412; 400 |
| Through `cdg watch` | 34.9 | | 26.2 | | 3.6 | 468 |
| `keystroke` | 5.6, 6.0, 5.9 | 2.2; 3.1 | The same | 1.9; 2.6 | 0.42–0.67; 0.4 | 305–317; 200 |
| `typing` | 4.6, 5.2, 5.4 | 2.0; 2.5 | The same | 1.9; 2.6 | 0.62–0.63; 0.4 | 312–319; 200 |
| Version 0.1 | 3.5, 3.3, 3.3 | 1.9 | | | 0.35–0.43 | 243–245 |

**Every target in the table is missed, and `typing` takes 1.5x as long as in version 0.1.** Rejoining `mixed` is bound by the network.
Ready is bound by the uploads and the replica's CPU: 4.8 s at p50 on `mixed`, 3.0 s on `keystroke` and 2.1 s on `typing`. A replica merges fully
before its first read; version 0.1 left that merge, about 2 s of CPU, to a later edit or snapshot. On other machines, version 0.1 took
75 s and 1,239 MiB for `mixed` (at 1.78 GB/s), and 16 s for `keystroke` (at 2.60 GB/s).

| Variant | Rejoin | Ready | Acknowledged | Target |
| --- | --- | --- | --- | --- |
| `mixed` on 12 nodes | 13.7, 14.4, 14.9 | 9.3, 9.0, 8.6 | 2.5–3.5 | Rejoin 8, ready 3: **missed** |
| `mixed`, 8 replicas in each store | 11.6 | 6.7 | 3.3 | One download for each store: met. Rejoin 5: **missed** |
| `mixed` through three site nodes behind 1 Gbit/s and 40 ms | 31.3, 31.4 | 11.0, 12.8 | 3.3, 4.3 | 4 copies on the link: met, with 3.9. Rejoin 30, ready 6: **missed** |
| `typing` from that site without site nodes | 39.6 | 39.6 | 8.4 | Acknowledged 1.5: **missed** |
| `typing` through HAProxy; through nginx, each on nine machines | 6.4; 7.2 | The same | 0.65; 0.52 | 1.2x the preceding direct run's 5.2: **missed** |
| `mixed`, a follower killed after 12 s | 45.3 | 8.8 | 2.9 | About 39 at the remaining egress: **missed** |
| `mixed` beside 4,000 uploads/s to other threads | 33.2 | 10.7 | 4.7 | Their p99 at 50 ms: **missed**. By second, it was 370 to 480 ms during the uploads, then 56 to 128 |

| Profile, 15M deltas | Saves | Characters | Encoded | Files parts |
| --- | --- | --- | --- | --- |
| `mixed` | 14.5M | 812M | 182 MB; 258 in version 0.1 | 27.9 MB |
| `keystroke` | 15M | 42.3M | 15.6 MB; 74.2 in version 0.1 | 13.4 MB |
| `typing` | 28,720 | 42.3M | 13.8 MB | 13.4 MB |

Slower machines give much worse times. On a set whose egress fell from 1.89 to 1.40 GB/s, `mixed` took 47 to 66 s with version 0.2 and 88 s with
version 0.1.
