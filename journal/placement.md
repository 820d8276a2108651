# Placing replicas and leaders

## Problem

At the latency of 3 nodes, 12 nodes carried 50% of linear throughput and 30 nodes about 25%. Followers were
chosen pseudo-randomly, so a node of 30 sent a small packet to many peers in each turn, on a network that is
limited in packets. Leaders were balanced by count, although one thread can bring 10,000 uploads/s.

## Followers

| Option | Peers of a node | Cost |
| --- | --- | --- |
| Pseudo-random (until `690dbeb`) | Most of the cluster | Small packets |
| Disjoint triples | 2 | Needs a multiple of three nodes. Not built. |
| The leader's two ring neighbours (**chosen**, `690dbeb`) | 2 | A failed node's clients go to two nodes. A membership change moves up to twice the minimum. |

30 VMs with 4 cores, 4,000 connections and 154,000 deltas/s each. The random build is `c4ff9d7`, which also lacks load
balancing and the changes for the latency tail in [fleet.md](fleet.md), so this overstates the ring's own gain.

| Followers | TCP segments/s at the median node | Mean commit, ms | Acknowledged p50 / p99, ms |
| --- | --- | --- | --- |
| Random | 147,000 | 19.0, 20.2 | 37 / 137 |
| Ring | 117,000 to 129,000 | 10.4, 13.0, 15.3, 15.4, 17.2, 21.5 | 21 / 77, 29 / 101, 29 / 141, 26 / 975 |

The guess that peer packets explain the whole loss was wrong. A node of 30 now spends as much CPU on its peers as a node of 3,
0.15 cores, but at equal p99 both 12 and 30 nodes carry only 60 to 64% of linear. Two likely causes were not isolated:

- The workload changes with its size. With the cap of 10,000 uploads/s, more of a large fleet's uploads come from
  quiet threads, which share no packets: at 192,000 deltas/s a node, 8.1 segments an upload on 30 nodes, against 7.3 to 8.0 on 3.
- The slowest machine sets the p99. Single streams between these VMs ran at 29 to 218 MB/s, and single nodes lost up to
  1.2 cores to their hosts.

The earlier 50% and 25% came from 8-core nodes at a higher rate, so they are not a baseline for these figures.

## Leaders

`e4da185` lets the membership leader change preferred leaders by announced connections and write rates. A local rule, in which
each node hands over to a less loaded peer, was not built: it would compete with the return to the preferred leader. The
balancer's own gain was not isolated. On 3 nodes at the full rate it moved at most about 600 connections in a run.

The first version ran only in a healthy cluster. With 4 nodes and 50,000 connections, a crash gives each neighbour 18,750
clients, above the 17,952 that the descriptor limit allowed, and three such runs did not finish. `dd305b0` also balances while
a node is down. With 5 nodes, the busiest survivor then had 13,400 connections 7 s after the crash, instead of the
15,000 that the ring gives it. The 4-node case was not repeated.

## Placing by bytes

After three disks had filled, added nodes took their share of the replicas, but most shards kept two full nodes and refused uploads.

| Option | Result |
| --- | --- |
| Move replicas off full nodes, without sizes | Tried and undone. When a runaway log kept three of five nodes in their reserve for 25 s, the moves filled the other two, and 14 of 20 threads refused uploads afterwards. |
| Weigh the ring by free space | Not built. Free space changes all the time, so replicas would too, and two new nodes would get all data although even moves would have freed the old disks. |
| Estimate a shard as its node's bytes divided by its replica count | Not built. One large thread makes that wrong by the shard count. |
| Keep the ring, and afterwards move only the shards that still refuse uploads, by measured sizes | Chosen. |

The sizes come from the offsets in each segment's index, so they need no new file format, and a segment of one shard needs no read. Nothing is measured or
sent while every node has space.

No reservation is stored. The leader plans all moves in one change of the membership, subtracts each from its target's spare bytes, and plans
again only after they have ended. A shard moves only if that restores its majority, since one moved replica of two uses space and restores nothing.

The replicas do not return when the old disks have space again. The next change of the members evens the counts.
