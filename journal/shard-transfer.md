# Shard transfer and log retention

## Problem

A replica that is new, wiped or far behind needs a copy of a shard that may hold gigabytes and is being
written. The copy must stream, resume and be throttled.

## Options

| Option | Consequence |
| --- | --- |
| Point-in-time snapshot, staged on the receiver | The sender pins segments against compaction and erasure, the receiver needs twice the space, and a leader change restarts the copy. Not built. |
| Scan of the live state, then replay of the log from before the scan | Needs blind writes, which entries already are. The sender is stateless, and the receiver's progress is one key. **Chosen.** |

The receiver erases its old copy first. That loses no redundancy: it lacks the offered entry, so a
majority without it has committed that entry and all earlier ones.

Measured on local processes under 10,400 uploads/s, with the load generator's answers verified (one run,
shared machine at load average 70 to 190):

| Event | Until healthy |
| --- | --- |
| Restart after 8 s down | 1.9 s, from the log alone |
| Restart with an empty directory | 1.2 s, 66 MB |
| Fourth node added | 3.0 s, 191 replicas moved |

## What the simulator found

A receiver resumed a transfer at a position that the restarted leader had in its log, but no longer knew
to be committed. The leader refused the chunk requests, and needed that receiver to commit anything: a
deadlock in 3 of 40,000 seeds. The requested position is committed by construction, so the request now
advances the sender's commit index (`transfer_resumes_after_all_nodes_lose_power`).

## Which entries to evict

Entries for an absent replica are kept in memory up to a budget, and each shard that evicts one needs a
full transfer. For 32 evenly loaded shards and an outage of twice the budget:

| Eviction order | Shards transferred |
| --- | --- |
| Largest log first | 24 |
| Shards that have already evicted, then the largest log (**chosen**) | 17 |

## Catching up from a journal of keys

A transfer used to copy the whole shard even when the replica lacked only a few minutes of entries, and started over when the log moved on.

| Option | Consequence |
| --- | --- |
| Keep the entries on disk | Doubles the bytes written during an outage. Every erasure must rewrite them, and a follower would then hold altered entries under the original term and index. Not built. |
| Compare hashes of key ranges | Reads everything stored on both sides, which is hours for terabytes. Not built. |
| Store only the keys of evicted entries, and send their current values (**chosen**) | Erased text is never in it. It uses the existing argument about blind writes. |

The same journal extends a full copy to a later offer, and a damaged block is a transfer of one key range, so there is one mechanism for the three cases.
With it, retention in memory fell from 256 MiB to 48 MiB. A follower also copies an entry out of its packet unless it fills most of it: a small retained entry
had kept a megabyte packet alive.

Journaling at every checkpoint of an unhealthy shard was rejected on reading: deleting the journal is an erasure, which starts a checkpoint, which would journal again.
The rule is that the log has not been truncated for 3 s.

One run each, on local processes of an optimized debug build and a shared machine:

| Event | Result |
| --- | --- |
| A node misses 505 MB, with 1,514 MB stored | Healthy after 6 s; it received 506 MB |
| 1.5 GiB is uploaded beside live edits while a node is down | Peak memory 604 and 534 MiB, from over 2.1 GiB |
