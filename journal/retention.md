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

## Cost

Three nodes with 256 shards on tmpfs, filled by `cdg-bench fleet --mode dormant --threads N`, in a release build without LTO. The machine was overloaded, so these are CPU seconds of
all three nodes. They include the idle load, which was 0.06 to 0.09 s a second at the smaller size and 0.26 to 0.55 s at the larger, while the index was catching up.

| | 20,000 threads | 200,000 threads |
| --- | --- | --- |
| `cdg usage`, mean of 10 | 0.04 | 0.13 to 0.19 |
| A dry run that lists nothing; everything | 0.05; 0.06 | 0.14; 0.37 |
| Setting a policy, and its first sweep; one run | 0.32 | 0.88 |
| `cdg retention due`, which reads what a later sweep reads | 0.06 | 0.22 |
| Deleting all at once (f41400bf), for each thread | 1.0 ms | 3.1 ms, and 221 s in all |
| Deleting 100 a second on each node (9cab877a), for each of the first 18,000 | 2.4 ms | 6.0 and 7.1 ms |

A sweep reads a thread in about 1 µs, so a daily one over 44 million would take under a minute of CPU.

I had guessed that deletions needed no limit, because they share proposals. With 200,000 at once the nodes reported `stalled_disk` repeatedly, and half of a node's samples were
one `Vec` collection, mostly in the reading jobs; I take that for the list of range tombstones. With the limit, a minute of deletions at that size logged no such condition. It costs
twice the CPU for each thread, probably because fewer deletions share each rewrite of a file, and that cost grows with the stored data. Its effect on upload latency is not measured.

The seeded test of uploads, failovers and clocks fails at seed 15 without the comparison with the loaded log.

## Not done

- Blobs have no reference counts, so a deleted thread's imported and binary files stay. `cdg usage --blobs` shows them.
- Usage by user follows a thread's creator. The uploader of each entry is stored only in the log, which would have to be read whole.
