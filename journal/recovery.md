# Recovery from old and empty disks

## Problem

Raft loses an acknowledged entry when one of its two holders returns with an old disk while the other
is down. The scenario `old_or_empty_disk_does_not_vote_before_both_peers_report` builds that case.
`docs/internals/replication.md` has the rules. This entry covers where they differ from the initial design, and
what was wrong in the first version.

## An empty disk keeps its replica ID

The initial design had an empty disk rejoin as a learner under a new replica ID. That was rejected on
paper and not built:

- It takes three configuration changes for each of 256 shards, and cannot commit in a group of two.
- It does not help a rolled-back disk, which keeps its ID and needs the recovery rules anyway. With
  those rules, an empty disk is only the oldest disk.

What a new ID does provide is that delayed messages of the previous process are ignored. A session
handshake (`peers.rs`) provides that for both cases, at one more round trip at start. Two simpler
schemes fail. A start counter on disk is rolled back with the disk. A list of retired nonces lets one
delayed packet from a process that was never seen retire the live process permanently.

Measured on three processes under 10,400 uploads/s (one run, shared machine at load average 70 to 190):
a wiped node was healthy again about 1.2 s after its start, after 257 transfers of 66 MB in total.

## Rules added beyond the design

| Rule | How it was found |
| --- | --- |
| A replica behind the floor queries again while there is no leader. | Reasoning: the floor can be an uncommitted entry whose only holder is then wiped. |
| With four voters, recovery needs all three others, not two. | Reasoning: the commit index can pass the promotion entry under the old three-voter majority. |
| The floor comes only from committed voters. Proposed voters are queried only for their term and replica set. | 1 of the first 1,000 seeds. A learner whose promotion was uncommitted had the longest log. It could not campaign, and the voters supported nobody else. |
| Clusters of one or two nodes cannot grow. | The previous rule is safe only between three and four voters. An old copy of a sole voter's disk would also form a second cluster. |
| A forced recovery starts a new epoch of terms. | Reasoning: the library never compares committed entries, so a node that returned after a lossy forced recovery would diverge silently. |

The spent vote is redundant once sessions exist: a vote request for the old process never reaches the
new one. It stays because it costs three lines, and has a unit test instead of a scenario.

## Cost

One dead node plus the restart of another pauses their shards until the dead node returns or an
operator forces recovery.
