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
