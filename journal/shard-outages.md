# Syncing while another shard is unavailable

## Problem

With two of five nodes down, a thread whose own three nodes ran did not sync within 20 s if it had a user's token, new blobs, or a
redaction of a blob. An earlier analysis called this impossible with the present placement. The options were compared on paper.

## Tokens

| Option | Outcome |
| --- | --- |
| Trust an old cache | A revocation could return while a partitioned node accepts the token. |
| Copy the tokens to every shard | A revocation would fail while any shard is down, and a client is authenticated before it names a thread. |
| A Raft group of up to seven voters | It needs a recovery rule and a placement for that size, and a migration. |
| A majority of the members confirms a cache, and a revocation waits for a member of every majority | Chosen. It stores nothing. A restarted node is no voter until it has read shard 0, so with two of five down, a restart of a third ends it. |

The argument assumes that both majorities count the same members, or that the two lists differ by one. It was not model-checked.

## Blobs

| Option | Outcome |
| --- | --- |
| Keep every blob in its thread's shard | A repository would be stored once for each shard. |
| The host falls back to its session's shard | Blob requests run on the node that the client has dialed, which may have no session. |
| The client names its thread's shard, and the node uses it after 3 s without a leader | Chosen. |
| Delete the first copy after the move | A backup can read the blob's shard before the move, and the other after the deletion. So the copy stays, and a new timeline repeats the move. |

A download that finds a blob missing already waited for the project's migration. That wait now covers every shard's pending moves, so a
thread with a lost blob also waits while any shard is unavailable.

## Redactions

The unavailable shard keeps its copy whatever the sync does, and the host repeats the erasure until it succeeds. So the sync says that,
and only `cdg redact` fails.

## A cut link is no outage

The fault harness once failed a clone for 120 s while one link between two of four nodes was cut. The client's node heard nothing from the leader of a blob's shard,
took that for an outage after 3 s, and read the blob from the thread's shard, which never had it. Earlier runs probably passed because no blob had that pair of nodes.
The invariant: a node that knows of a member with more links does not decide on an outage. It sends the operation, with its fallback, along its indirect route.
`a_node_that_is_cut_from_a_leader_lets_its_indirect_route_decide_on_an_outage` gave the same error before the change.
