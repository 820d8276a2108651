# Usage and retention

An operator could list threads and delete one by name, but could neither sum a project nor bound it. Retention deletes data without a person watching, so the
design question was what evidence of idleness survives failovers, uploads, wrong clocks and restores. None of the rejected options was built.

The invariant: a thread is deleted only if its log has had one size for the whole period.

## Measuring idleness

| Option | Why it was or was not chosen |
| --- | --- |
| Compare the catalog's time of activity with the wall clock | One node with a clock in the future deletes everything. One in the past stamps a new upload as old. |
| Use the median of the members' clocks, and wait before deleting | It does not repair a stamp from the past, and the nodes often share one time source. |
| A trusted clock in each shard, as a lower bound of the stamps | It puts state into the upload path, and a new host must load it before its first upload. |
| **A clock that counts only monotonic time, and a record of when each size was first seen** | The upload path is unchanged, and every error makes a deletion later. It costs one key for each thread of a project with a policy. |

With that clock alone, a policy of one year would delete nothing for a year. So the first sweep dates the existing threads: from the later of the author's
and the host's stamp, to the earlier of the administrator's and the host's clock. The dry run uses the same function, and a grace period of a day follows.

Every batch that uses the clock also stores it. Otherwise a record could hold a later time than the next host continues from, or an earlier one than a returning host remembers.

## Deciding

| Option | Why it was or was not chosen |
| --- | --- |
| A command that lists and then deletes, run by cron | An upload between the two is lost, and it needs a stored administrator token. |
| One policy in the token shard | `off` could return while another shard still acts on its copy, unless both use a lease. |
| **A policy in every shard, written only by that shard's host** | Changes and deletions are ordered by one log. The cost is that a failed command can leave the shards different, which `cdg retention` shows. |

The catalog can be a minute old, and a failover loses that difference, so the host loads the thread and compares the real end of its log in the turn in which it proposes the deletion.

A backup has an old policy and old records, and lacks the uploads since. A grace period after a restore would guess how soon laptops return, and would revive
a policy that was turned off. So a policy belongs to a timeline, and a restore, a drill or a forced recovery suspends it.

## Not done

- Blobs have no reference counts, so a deleted thread's imported and binary files stay. `cdg usage --blobs` shows them.
- Usage by user follows a thread's creator. The uploader of each entry is stored only in the log, which would have to be read whole.
