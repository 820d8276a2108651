# Archiving and the last copy

## Problem

A node deleted its chunks once the bucket had answered a PUT. Five scenarios lost acknowledged threads: the settings changed during a pass, one node named another bucket,
the bucket expired objects, and twice a replica had the thread but could not give it back. The options below were compared on paper, and only the chosen ones were built.

## Which bucket is the cluster's

| Option | Outcome |
| --- | --- |
| A marker object in the bucket | A move copies it, so the old bucket keeps a valid one. |
| The endpoint, bucket and prefix in replicated state | Nodes may reach one bucket by different endpoints, a move needs a new command, and the first node to write decides. |
| **The other nodes read an object that was just stored** | Chosen. It tests what a failover needs, uses a request that release 0.4 answers, and stores nothing. |

All reachable nodes must confirm, and not only a majority, because the minority may have the right file. So one wrong file pauses all archiving, with an error metric.
A node that is down does not. Each object is also read back, which doubles the traffic of archiving.

## A bucket that loses objects later

No check at the commit can see an expiration rule. So a pass lists the bucket again between rounds, and spends about a tenth of its time on that. The threads of the
last round can still be lost, which is why replicas had to be able to refill them.

## Refills

| Option | Outcome |
| --- | --- |
| Truncate the log before the lost entry, as after a restore | Later entries, which the nodes still have, would depend on a replica too. |
| A new frame | Needs a new version, and clients of 0.4 could not help. |
| **The frames of missing transcripts** | Chosen. A backfill already carries whole runs, and passes the check for secrets. |

An entry's checksum cannot verify a refill: a replica divides runs differently, and has later redactions. So archiving now stores a `RunDigest` for each entry, at the cost of decoding
each chunk once, and of one key with 17 bytes for each entry. Release 0.4 ignores that key. Without a matching digest only the uploader or an administrator may refill. The author does not count,
because it is a claim of the offered runs.

After a forced recovery a replica sends digests of everything, which the host cannot check against a lost object, and each failure closed the session. So the list of lost entries
follows `Opened`, and a client with duplicates sends its backfills first. A client of 0.4 refills only if it has no duplicates.

The list is only in the leader's memory. A stored one would outlive the repair of a wrong `archive.toml`. A new leader learns it from its next inventory, which a failed read starts.
A listing cannot show damage, so the shard stores [a mark for each damaged object](bugs/failover_forgets_damaged_object.md), which each inventory verifies.

## Deleting a thread with a lost object

Replicas prune deleted threads. Keeping their copies would weaken every deletion, so the host refuses that deletion instead, unless it is forced. Retention still deletes such a thread.

## What remains

- A leader that has not yet noticed a loss [accepts the deletion](bugs/unnoticed_object_loss_allows_deletion.md).
- The replicas that [restore one entry together](bugs/lost_entry_of_two_replicas_stays_lost.md) must sync with the same leader.
- Of a backup with more than 256 MiB of objects, a run verifies only a part.
