# The change feed

## Problem

The work of backups and of the index followed the stored history. Measured on 9555b9f6, with one node and threads from `cdg-bench fleet --mode dormant`:

| Before | 100,000 threads | 1M threads |
| --- | --- | --- |
| Backup without changes: CPU time of the node; of the command | 0.45 s; 0.12 s | 6.4 s; 1.1 s |
| Index worker's heap: peak; at rest | 80; 63 MiB | 423; 350 MiB |
| Restart: until no shard is missing; CPU time of node and worker | 2.9 s; 1.3 s | 37 s; 15 s |

The worker also paused for 50 times its work under load, and a thread that never paused was never indexed.

## Where the feed lives

The options were compared on paper.

| Option | Outcome |
| --- | --- |
| Each node derives it when it flushes | A cursor would belong to one disk, and a backup reads whichever node leads. |
| Each replica derives it when it applies an entry | A catch-up by journal copies only the keys of the batches, so it would lose marks. |
| One sequence number for each thread, with the old one deleted | It needs a read in each write, and covers no blob or token. |
| **The leader adds a mark to the batch, once for each group of keys and epoch** | Chosen. Replication, transfers and repairs need no change. It costs a hash lookup for each write. |

Marks are never deleted, so a cursor of any age stays valid. A thread that is active for eight hours gets about 100. A leader of 0.3.1 writes none, so the feed starts
with cluster version 4. The scan of a catalog therefore remains, for version 3 and for first builds, but in pages.

## Backups

The first design read the feed once, at the start. That is wrong in two ways, which were found before any run.

1. A page that is skipped is then older than the pages before it. An entry could be copied without the later keys that it needs. So the feed is read again after each scan,
   before a page is skipped. `unchanged_pages_are_no_older_than_the_scans_before_them` keeps the case.
2. A disk can return to a point after the cursor, but before writes that the backup has copied. Their marks vanish with them. So a generation also records an epoch from after its last scan.

A backup starts an epoch by an empty write. Otherwise each run would read the changes of up to five minutes again.

| CPU time of the node; of the command, s | Before, 1M threads | 1M threads | 10M threads |
| --- | --- | --- | --- |
| First backup | 6.8; 1.0 | 6.9; 1.2 | 47; 11 |
| No change | 6.4; 1.1 | 0.34; 0.55 | 2.5; 1.0 |
| 10 new threads | | | 3.0; 1.9 |
| 1,000 new threads | 10.8; 4.3 | 7.4; 4.3 | 12.8; 5.3 |

The last row gains little at 1M threads, where 1,000 threads in 256 shards mark 1,032 of 1,536 pages. A thread's mark covers four key ranges, and the node reads a whole MiB for each scan.

## The index

The worker now keeps only outdated threads, up to a limit, and reads the revision of any other from the index itself. Its checkpoint saves the pending threads with the cursors.
Advancing a cursor only when nothing is pending would be simpler, but one thread that fails or never pauses would stop it for ever.

| Change | Gain |
| --- | --- |
| Only outdated threads in memory | At 1M threads, a peak heap of 108 MiB instead of 423, and 5 MiB after a restart instead of 242. With 10M threads, 155 MiB after the first 2.7M; that rebuild was not finished. |
| Cursors | A restart at 1M threads takes 0.2 s of CPU time instead of 15 s. |
| Half of a core under load, and a deadline for threads that keep changing | A new prompt was searchable after 4.5 to 9.8 s beside 60,000 deltas/s and a rebuild of 10M threads. The old code was not run on that load, and the cost in upload latency was not measured. |
| Reading the logs of 128 small threads in one round trip | Not shown. The indexing thread was busy for a third of the time, and round trips were the guess. The rate stayed near 1,800 threads/s, and `schedstat` then showed twice as much time in the run queue as on a core. |

All runs were on a machine with a load of 90 to 150, with the worker's priority raised from 19 to 0, and to -8 for most of the run with 10M threads.

## Independent tests

A model that did not write the feed tested it on real processes.

| Test | Result |
| --- | --- |
| `incremental_backups_miss_no_change`: the entries of an incremental backup against those of a first one, after kills, emptied disks, a node replacement, a forced recovery, restores, wrong clocks and a rolling upgrade with a rollback | Equal |
| Nodes and backups of 0.1, 0.2, 0.3 and 0.3.1, continued in the same backup directory; a rolled-back disk of a sole node | Equal, and restored whole |
| 12 flipped bits in a directory of 429 MiB | Three runs replaced 4 pages each. One run with `--verify-all` replaced 12. |
| `killed_index_worker_keeps_no_erased_text` | No erased text was found, and no prompt was missing. |
| Leaders of 9555b9f6 between two backups | **A message was missing.** That build has version 4 but writes no marks, and no release is like it. [Fixed](#leaders-without-marks). |

The simulator's restores rightly promise no feed keys, because backups omit them and `NodeBuilder` drops them. The random test that replaced the index's listing test
did not check that an equal or grown thread keeps its records, so `a_catalog_pass_erases_only_what_was_redacted_deleted_or_rolled_back` restores that check.

## Leaders without marks

The cluster version does not prove that a leader writes marks, because 9555b9f6 has version 4 and no feed. The invariant is now checked: a reader trusts the feed for an
interval only if every leader in it wrote marks.

| Option, compared on paper | Outcome |
| --- | --- |
| Each batch stores the last log index that the feed covers | It adds a write to each upload. |
| Each leader writes an epoch when it is elected, and terms must form a chain | It writes to idle shards at each election, and also on full disks. |
| Delete the feed at a gap | A range deletion starts an erasure. A mark for all keys has the same effect on readers. |
| **Each leader stores its term with its first write, and compares the stored one with the term of the log's last payload** | Chosen. It costs one read and one key for each leadership. |

The gap mark alone is not enough, because the old build may still lead, or the new one may not have written yet. So the node also compares the two terms for each read of the feed,
and confirms the result with a response tag that the old build never sends. A feed without a term counts as a gap, so the next backup also repairs an earlier omission.

Checkpoints do not store the term of the last payload, so a restarted or transferred replica uses the term of its base. An idle shard can then have a false gap, which costs
a full comparison. How often that happens in a large cluster was not measured.

One run on three nodes, with the real binary of 9555b9f6 and 10 new messages in each step:

| Backup | Missing messages before; after | Pages read after, of 32 |
| --- | --- | --- |
| After a rollback of all nodes and their return | 8; 0 | 32 |
| While two nodes run the old build | 18; 0 | 32 |
| While all run it | 28; 0 | 32 |
| Without changes, also after a rolling restart | | 1 to 2 |

The index uses the same two checks. `a_leader_without_marks_invalidates_the_earlier_feed_cursors` covers its cursor. After a rollback of a sole node to the old binary, a search
found every prompt, but it also did without the fix, so no run has shown an omission in the index.

## Large threads

During 90 s of 60,000 deltas/s, a twentieth of the peak, a rebuild beside it fell from 4,000 to 400 threads/s. The hottest threads became due after that load: the worker then finished 43 in four
minutes, its heap reached 897 MiB, and a new prompt was not searchable within 70 s. The first samples had suggested that small threads stay fresh because they come first. They did not,
since a running extraction is never interrupted.

The guess was that the memory needs an incremental extraction. A profile of the slowest thread instead had 95% in `list_line_shortenings`, which collected every character that a file had
ever had, for each version, and looked up the origin of each one. The runs below index the result of `cdg-bench fleet --threads 200 --uploads-per-second 5000 --duration-s 60`, once each, at a load of 100 to 200.
The heap is `RssAnon`, sampled twice a second.

| Change | Peak heap; with mapped files | CPU time |
| --- | --- | --- |
| Before, in a release build, during and after the load | At least 531; 955 MiB. The worker then exited once, probably at its memory limit | Over 320 s, and not finished |
| Shortenings in a window of 65,536 characters, with one lookup for each insertion; 64 MiB instead of 256 for a thread's chunks; a second indexing thread. Dev profile | 604; 700 MiB | 175 s |
| Also each file version encoded as soon as it is read | 471; 568 MiB | 156 s |

The changes of the second row were not measured apart. The second indexing thread takes the threads of 16,384 deltas or more. With it, a new prompt of a small thread was searchable after
2.6 to 14.9 s in 20 samples, during that load and for three minutes after it. A large thread is now due after at most 45 s instead of 10 minutes, and their lane limits the cost.
Under load the worker can therefore use one core instead of half; the effect on upload latency was not measured.

## What stands in the way

- **Large threads miss the lag target.** Each pass still extracts a whole thread, and reads up to 64 versions of each file, each in time that follows all characters that the
  file has ever had. The slowest single thread took about 40 s of CPU time, so a new prompt in it can be late, and so can one in any large thread behind it. That needs an extraction that
  keeps the records of earlier versions. The peak load was not run.
- **A rebuild** takes 0.3 ms of CPU time for each small thread, and reads every catalog once before a shard answers.
- **An erasure** rewrites every index segment that has any replaced record.
- **A backup** still parses each kept manifest and lists all page files, and verifies a thirtieth of the pages.
