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
| A replica applies entries during a transfer | 0 | 1 |
| A later offer skips the journal | 4 | 282 |
