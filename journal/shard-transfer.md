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

## Not done

A transfer copies the whole shard even when the replica lacks only a few minutes of entries. Comparing
hashes of key ranges, or keeping more of the log on disk, would bound that by the length of the outage.
