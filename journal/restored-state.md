# What a restore changes in its backup

## One consistent shard

A backup copies the logs of all shards, and then the catalog and the sweeps. Three bugs came from a later record beside an earlier log.

| Option | Outcome |
| --- | --- |
| One snapshot of each shard for the whole run | It pins replaced segments and erased data for hours, and a failover restarts it. Not built. |
| Repeat the logs after any erasure | Retention erases all the time, and existing generations stay wrong. Not built. |
| **Correct the shard while it is restored** | It also covers existing generations. |

The restore drops the content of deleted threads, and reopens each sweep. A thread's coverage is in the section of its log, so it is
right. The reopened sweep starts at the time of the restore, because a sweep keeps every fingerprint that expired after its start.
The cost is one more pass over each project with an active fingerprint, which searches the threads that have changed since their last scan.

## What followed the backup

A restore served revoked tokens, deleted threads and redacted secrets until the operator remembered them.

| Option | Outcome |
| --- | --- |
| Always suspend all tokens | Safe, but every restore needs another step, and nothing tells the operator what to repeat. Not built. |
| Apply all that the old disks have | A restore is also the only way to undo a mistaken deletion or redaction. Not built. |
| **Apply revocations; name deletions and redactions, and suspend** | No user reads withdrawn content before the operator has decided. |

Only a majority of each shard's voters proves that nothing happened. A node directory that never ran does not count, because
operators copy them out of the cluster directory. An older copy of a disk that has run cannot be recognized. The disks are read
without a lock or a write, so a drill can read those of running nodes.
