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

That first version failed in some runs, and under fleet traffic. Each row is a later change, with single runs.

| Finding | Change | Before | After |
| --- | --- | --- | --- |
| After the handover, clients stayed on the slow node as relayed sessions | It closes its client connections once | 300 kbit/s: live edits took 0.82 s at the median | 0.01 s |
| With pauses of 200 ms, the median round trip kept dipping below the limit, which reset the timer | The node measures its own pauses, and normal samples count down instead of resetting | 0.17 s for the whole fault | under 0.01 s |
| Syncs of 60 ms stayed within the margin of 100 ms | A margin of 20 ms against the *slowest* peer, after 3.6 s | No handover in the simulator | Handover |
| A handover needs the acknowledgements of the last entries, so one more pause or several | Followers campaign when a slow leader misses a heartbeat | No new leader within 1 s in the simulator | A new leader |
| A node that ran 20 ms in each 1.2 s needed 7 s to close 1,700 connections | The busiest go first | Worst p99 11.5 s | 5.7 s |
| A client that reconnected before the routes changed was told to back off for 200 to 400 ms | The relaying node waits for the successor | Failover after a crash: 121 to 342 ms | 60 to 107 ms |
| A probe whose node became the host was treated as failed | That node is probed again at once | About 300 ms lost in client logs | Not measured |
| A replica that always has an upload in flight never left its relay | It moves with small uploads in flight, and busy replicas move first | | Not measured by itself |

The smaller margin does not apply to round trips: a nearby region, or a storm on the host's link, would then cause a handover.

Planted bugs, each caught by a scenario in `degradation.rs`: pauses are not measured; they are not reported to the peers, so that common pauses
cause a handover; one sample counts without limit, planted together with a missing smaller margin; and followers wait the full election timeout.

## Faults under fleet traffic

The `mixed` fleet at 42,000 deltas/s and 1,700 connections a node, on 4-core VMs with TLS and user tokens. Each fault lasted 15 s and was injected once; the crashed
node of twelve stayed down for 30 s. The table has the p99 of single seconds. Without a fault, their median was 81 to 99 ms on 12 nodes and 129 ms on 30.

| Fault on one node | Nodes | Worst p99, s | Slowest upload, s | Slowest delivery to a peer, s | Median p99 after 5 s, ms |
| --- | --- | --- | --- | --- | --- |
| Crash | 12; 30 | 0.67; 0.14 | 0.80; 0.62 | 0.90; 0.77 | 137; 109 |
| Silent cut | 12 | 2.0 | 2.4 | 4.1 | 117 |
| Syncs take 0.3 s | 12 | 1.3 | 1.8 | 1.6 | 85 |
| Syncs take 1.5 s | 12 | 1.7 | 2.1 | 2.0 | 63 |
| It runs 10 ms in every 100 | 12 | 0.88 | 1.6 | 1.9 | 72 |
| It runs 20 ms between pauses of 1.2 s | 12 | 5.7 | 12.3 | 12.3 | 174 |
| A link of 1 Mbit/s | 30 | 5.2 | 8.2 | 8.0 | 121 |
| All clients are cut from it | 30 | 1.4 | 1.8 | 4.3 | 113 |
| It is dead, and a neighbour restarts | 12 | 1.0 | 1.2 | 1.4 | 114 |

The 12 s remain for a client that gets one late answer from the pausing node. It takes that delay for its round trip, and then waits up to 8 s before it probes.

Earlier runs at 1.25M deltas/s on five 8-core VMs, and on twelve 4-core ones, had stalls of 10 to 30 s. They show little about failover: the VMs' single-threaded network
tunnels or their processors were saturated before any fault, and the generator had a bug. It assumed that the actors of one upload are acknowledged in order, so
after a stall its busiest replicas uploaded duplicates and could fall further behind. Those runs were not repeated after the fix.

## Demotion

A token written at shutdown and groups of five voters both lost data in the model in their plain forms. Demotion holds with the two rules in
[replication.md](../docs/internals/replication.md#demotion). One condition was added for availability: a voter is not demoted while the other follower hears it. With one cut link,
demotion would turn the leader's failure into an outage that two connected nodes could have survived.

## Spreading a failed node's load

With the leader always in the middle of three consecutive nodes, two neighbours each gained half of its load. Placing it at either end as well gives four successors, from the same
sets of three nodes, so no further pair of failures becomes fatal. The cost is four replication peers instead of two; its effect on packet counts was not measured.
The first version spread remainders over all 4 x n targets, and then moved 78 replicas instead of under 58 when going to 26 nodes.
