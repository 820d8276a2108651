# Slow and dead nodes

## Problem

Only a silent or stalled leader was replaced. A host with 0.3 s syncs, pauses of 1.2 s or a 300 kbit/s link kept its threads for the whole fault. And with one node
dead, a planned restart of another stopped their shards until an operator acted.

## Detecting slowness

| Option | Consequence |
| --- | --- |
| Compare commit latencies of shards | A follower has none to compare, and they depend on entry size. Not built. |
| An absolute limit | Equally slow nodes pass leadership around for ever. Not built. |
| Each node compares its sync latency and nearest round trip with its peers' (**chosen**) | Two numbers in the keepalive. |

A paused node measures its own round trips as fast, because it sends and receives while it runs. So each ping also carries the sender's measurement. Persistence is
counted in milliseconds, not ticks, because such a node sees one tick for each pause.

One 20 s run for each fault, in network namespaces on a heavily loaded machine, for a process that syncs every 50 ms:

| Fault on the host | Sync before | Median now | Slowest now |
| --- | --- | --- | --- |
| Syncs take 0.3 s | 0.55 s | 0.01 s | 0.6 s |
| Syncs take 1.5 s | 2.95 s | 0.01 s | 1.6 s |
| Pauses of 1.2 s | 1.2 s | under 0.01 s | 1.8 s |
| A link of 300 kbit/s | Stalled | under 0.01 s | 1.8 s |
| It is dead, and another node restarts | Down | under 0.01 s | 0.2 s |

An earlier run with the slow link had a median of 0.58 s; its cause was not isolated. A handover does not help a client whose connection goes through the slow node.

## Demotion

A token written at shutdown and groups of five voters both lost data in the model in their plain forms. Demotion holds with the two rules in
[replication.md](../docs/internals/replication.md#demotion). One condition was added for availability: a voter is not demoted while the other follower hears it. With one cut link,
demotion would turn the leader's failure into an outage that two connected nodes could have survived.

## Spreading a failed node's load

With the leader always in the middle of three consecutive nodes, two neighbours each gained half of its load. Placing it at either end as well gives four successors, from the same
sets of three nodes, so no further pair of failures becomes fatal. The cost is four replication peers instead of two; its effect on packet counts was not measured.
The first version spread remainders over all 4 x n targets, and then moved 78 replicas instead of under 58 when going to 26 nodes.
