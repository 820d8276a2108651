# Identity of processes, histories and clusters

## Problem

Two reproductions on real processes lost acknowledged deltas. A replaced machine's process returned during a partition and voted without
recovering. And two forced recoveries chose the same epoch, so Raft took two different logs for one. The simulator had passed both, because it had one
process for each node and never combined a forced recovery with a lost disk.

## Options

The rules were searched exhaustively in a small model before they were built.

| Option | Result |
| --- | --- |
| Make a process recover again whenever a peer has seen another one | Loses data when that peer restarts, or after a promotion. |
| Incarnation numbers, only between the two ends of a session | Loses data through a third node that never met the replacement. |
| Incarnation numbers that also travel with reports and replica sets (**chosen**) | Holds. |
| Unique epochs | Loses data: the higher epoch can be the abandoned one. |
| Random recovery IDs; discard on one divergent report, or on any two | Loses data. |
| Discard only if all other voters diverge and agree (**chosen**) | Holds. |

## Where the code differs from the model

- A follower also learns that a replica set is committed from a heartbeat or a vote request. Listing the messages that "carry a set" was therefore fragile.
  Every packet carries the table of incarnations until its version is acknowledged, which costs three bytes afterwards. It replaced the challenge handshake.
- A superseded process reopens its directory instead of exiting. If it exited, a group whose third voter is demoted would stay down until a service manager acted.
- A node without a replica does not wait for a dead voter before it drops a divergent replica set. Otherwise it would never route to that shard again. The model
  holds with this change on four nodes (1.9 million states).
- The recovery ID is not a replica set entry. A log with two uncommitted sets treats the first as committed, which a new leader cannot promise.
  The leader commits the ID first and then an unchanged set with the new history.
- A timeline in the membership group was rejected: that group is forced separately, or not at all, so a shard could serve before the timeline changed.
  Every node already has every shard's replica set, so the timeline is computed from those.

## What remains for the operator

In about 1 of 2,700 simulator seeds, two interrupted forced recoveries leave one uncommitted ID on each of two nodes, and the third waits. Nothing was acknowledged in either
history, but the third node cannot know that, because its own disk may be old. The simulated operator follows the documented procedure.

## A replica set without a log

Simulator seed 204732698085979 left a shard without a leader. A forced recovery elected a node that had been demoted without knowing it. The ignored voter
returned, erased its log for that leader, and then told it of the demotion. Every replica now held a set whose entry no log had, and the set's position was a floor for all candidates.

| Option | Result |
| --- | --- |
| Refuse a set of an earlier epoch | Rejected by reasoning: reports count only for equal sets, so the nodes that already have it wait forever. |
| Erase a log only for a leader whose new history has committed | Rejected by reasoning: that commit may need this replica. |
| A completed round of reports replaces the floor, and the set's term bounds the next term (**chosen**) | By itself it elects a leader, but may lose the only complete log. |
| Follow no leader that is not a voter in one's own set (**chosen**, with the previous row) | The complete log wins unless the new leader already has a follower. |

With both rules, the model's cases of recovery, demotion, second processes and forks give their expected results, as do four larger ones of up to 65 million states.

Two emptied disks lost entries without a new timeline, so clients did not offer their blobs again. A voter that finds a majority with term 0 now starts an epoch.
An empty log would be the wrong test, because a transfer empties one within the fault model. In the model, two voters with term 0 never meet.

## Replacing the secret

Three rolling restarts (accept, use, drop) are the usual way. A node that presents proofs of both secrets needs only two. Storing the secret in the cluster was rejected,
because a node with an empty disk needs it before it can read anything.

## Planted bugs

Each bug was planted in the finished code. The first two restore the behaviour before these rules.

| Bug | Failed scenarios | Failed of 1,000 seeds, without liveness failures |
| --- | --- | --- |
| A superseded process continues without recovery | 1 | 2 |
| Histories never diverge | 3 | 24 |
| One divergent report discards a history | 1 | 2 |
| A command forces a replica repeatedly | 1 | 0 |
| A report does not wait for the sync of incarnations | 1 | 0 |
| A demotion takes effect only when committed | 1 | 0 |
| A learner's acknowledgement counts after its promotion, whether it arrives before or after | 1 each | 0 |
| The position of the replica set stays a floor | 1 | Not run |
| A replica follows a leader that its set has demoted | 1, after two versions of the scenario had missed it | Not run |
| A replica applies entries during a transfer | 0 | 1 |
| A later offer skips the journal | 4 | 282 |
