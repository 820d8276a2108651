# Online backup without a snapshot

## Problem

A backup must run under load, survive a failover, and not download the whole cluster every night.

| Option | Why not |
| --- | --- |
| Copy segment files | Three copies of everything; compaction rewrites files, so increments stay large; restore needs the same placement |
| Sync every thread as a client | Millions of sessions for each run; loses tokens and deletion markers |
| **Scan each shard in pages, and skip pages whose digest is known** | Chosen. The network cost follows the changes, but both sides read everything. |

An almost empty cluster of 256 shards took 4.2 s at a 2 ms round trip, for 768 serial scans. The third
fix below has since doubled that count.

## Three wrong first versions

A scan is not one instant, and these mistakes were found by reading the host's key layout.

1. The first order was ascending keys, then blobs. A thread created during the scan then had log
   entries but no catalog record. After a restore, the host would have started an empty log on top of
   those entries. Logs are now copied first, then the catalog, then blobs: whatever is referenced is
   copied after its reference.
2. To keep digests stable, each page first began at the previous generation's boundary. After a
   restore, a log can be shorter than that boundary and grow past it between two scans, which leaves a
   gap. A page now ends at the old boundary, but the next begins at the key that followed when the
   page was read. `log_that_regrows_past_an_old_page_boundary_has_no_gap` keeps the case.
3. A redaction that committed between two pages left the old text beside its redaction delta. No replica
   would upload that delta again, so a restored cluster kept the text. Every erasure now changes one key
   of its shard, and the backup repeats a section during which that key changed.

## Restore creates a new cluster

Restoring in place would let a forgotten node return with higher terms and different history. A restore
generates a new cluster secret, so no old node can connect, and keeps the certificate authority, so
every token still works.

## Erased blobs, and changed parts of pages

Logs are copied before blobs, so a redaction in between left an erased blob without the deltas that replace its text. Repeating the backup until no erasure at all
intervenes would never end on a large cluster, and pinned snapshots would keep erased data on the nodes for hours. The backup repeats its comparison only
while the number of erased blobs grows.

A changed page of 512 KiB was downloaded whole: 179 MiB for 38 MB of new data. Smaller pages would multiply files and requests. The client now sends hashes of
spans of about 2 kB, only for pages whose digest differs. Boundaries depend on each entry's key and size, so an insertion moves no other boundary.

## Erasures without their deltas

Comparing all pages again never ended while blobs were redacted steadily, so it was limited to three passes, which left the gap open. A client also erased a
blob before it uploaded the delta, so the cluster itself could be in that state for ever.

| Option | Why not |
| --- | --- |
| Repeat until no erasure intervenes, or fail | A pass over terabytes takes hours, so a busy cluster gets no backup. |
| The client erases after the acknowledgement | A client that dies in between leaves a readable blob behind a visible redaction. |
| **The host erases after the commit, from a work key; the backup appends late redactions to its copy of each log** | Chosen. A redaction depends on nothing, so it needs no further blob, and one more read of the logs is enough. |

A sync must still imply the erasure. Delaying the acknowledgement does not do that, because the download of the delta acknowledges it too. So the host delays
the barriers of the uploading user, and the client sends one after its redaction. Other users' syncs do not wait for an unrelated shard.

## Size of an increment

Three local nodes held about 50 MB from `cdg-bench fleet --scale 0.04`. Three further runs added 9.6 to 10 MB each, measured as the growth of a full backup.

| Stored form of a changed page | Downloaded / new | Growth of the directory / new |
| --- | --- | --- |
| Whole | 1.13, 1.36, 1.22 | 3.8, 4.8, 5.5 |
| Its differences from the previous page | 1.12, 1.25, 1.34 | 1.01, 1.01, 1.01 |
| **The same, with the spans described below** | 1.04, 1.05, 1.06 | 1.01, 1.02, 1.02 |

A base page would keep erased text after its generation is pruned, so pruning first stores its dependents whole. A directory at its `--keep` limit therefore
writes as much as before, but holds less. Storing the newest page whole and the old one as a difference would rewrite old generations in every run.

Those runs add threads with adjacent names. A log that grows by a few entries, or a new thread between two old ones, still cost a whole span.
Spans now also end with each kind of a thread's keys, and the node matches the start of a span. That costs 32 bytes of request for each
such boundary in a changed page, which the table does not count.
