# The deltas of a displaced log

## Problem

Nodes that a forced recovery has excluded can [acknowledge writes](bugs/excluded_nodes_accept_lost_writes.md), and no protocol prevents that without
waiting after every reboot beside a dead node. They erased those writes when the recovered nodes returned. So did a node that alone had entries when recovery was forced.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| Wait in both twins | Ends the promise for reboots, and does not help the node that alone had entries. |
| Propose the displaced entries again | They are blind writes to log offsets that the survivor has used for other deltas. |
| Keep only the displaced entries | The log is truncated, and the replica does not learn where the histories part. |
| Delay the erasure until the upload has ended | The survivor may need this replica for its quorum. |
| **Copy the shard, and upload it as a client** | Deltas are a set. The host's checks apply, so its redactions and deletions hold. |

## Where entries were lost

The warning covered two places: a probe below the commit index, and an overruled history. Reading the code showed three more, all silent.
A transfer replaces the replica if the leader is far ahead. A replica set may remove the node. And the commit index is only a hint after a
restart, so Raft may overwrite acknowledged entries as an uncommitted suffix. The copy therefore includes the unapplied entries.

## Costs

A returning node cannot know whether it has anything new, so it copies each shard that it gives up, on the node thread. That needs the disk space of those shards,
and the node stops without erasing if the copy fails. An unchanged thread then costs two reads at the leader. A changed one is downloaded once, inside the node's
process. Neither was measured at scale.

A deletion by retention is not carried over, because the survivor may have later activity. Neither are new tokens, audit events, or message text
that only fills an entry which both histories have.
