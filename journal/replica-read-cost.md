# What reading all files costs a replica

**Problem.** A `mixed` replica used 5.5 s of CPU on the storm's machines, a quarter of it to zero new pages: about 2.6 ms for each MB. Its cold read decoded each chunk about
three times, decoded the headers again each time, and failed to open 16,032 snapshots.

**Method.** A store with the whole storm, read by a new process on one thread without huge pages, with the storm's digest checked. The machine's load was 50 to 140, so times
differ by a quarter between runs; resident memory repeats within 5%. The shares of single changes are from `perf` call graphs.

| Cold read of | Before: CPU ms, peak MiB | After |
| --- | --- | --- |
| All 16,213 files | 1,782 to 2,122; 243 to 253 | 1,408 to 1,508; 202 to 204 |
| The 16,032 small files | 476 to 574; 163 | 328 to 384; 77 |

## Each change's own gain

| Change | Before | After |
| --- | --- | --- |
| One sweep over the chunks, which hands over a file after its last run: decoding for all files | 495 ms | 226 ms, with the next row |
| The rows of a chunk's splices are kept from its ingestion: decoding headers for the small files | 99 ms | 38 ms, all in the history's chunks, which the index snapshot covers |
| One listing of the snapshots instead of failed opens | 55 ms | Under 2 ms |
| A read of more files than the cache holds drops the small weaves | 163 MiB | 77 MiB, with the sweep |
| A transcript is verified and stored without joining it to its files part: `memmove` on the sync thread | 93 ms | 57 ms, with the framing changes of the same time |
| A step of preparation keeps the later runs that it has listed. Listing them in each step was quadratic while the download was ahead | Half of the steps' time | One listing for each commit of the download |
| A read that drops small weaves ends the preparation of their runs. I first missed that it loaded them again after *ready* | 400 ms | 0 |
| A download's files parts bypass the page cache, and reach their replay in memory | 33 MB of new pages, about 170 ms on the storm's machines, and three reads of each | Not measured there alone. Here, checking transcripts fell from 27 to 13 ms |
| Idle time during a download moves the tree, and with a head view queues the history's small files | 13 and 73 ms after the last files part | Not measured alone. A test shows that the read needs no chunk |

`read_files` prints its result from a spool file, 118 MB in the storm. Commit 0535be6b printed it during the read instead, and 6da91c7e removed that after a model's review.
JSON-RPC cannot retract a result, so each way to stream breaks a client that follows the released docs when a late chunk is damaged:

| After a late error | Outcome |
| --- | --- |
| A second `result` of `null`, and `error` (0535be6b) | A client that tests for `result` reports success: with the partial files if its parser keeps the first key, else with `null`. Strict parsers refuse the line |
| An unterminated line, then the error; or an error with the ID `null` | Ends the reader thread of the released Python client |
| The process exits | The client loses the kind `corrupt`, its pipelined requests and its subscriptions |
| **Nothing is printed before the read has succeeded** | Chosen, as in 0.3.1. The paths are sorted again, and pages and batches are no longer held in memory |

Streaming was not measured alone. A spool with direct I/O was not built, because eight replicas share a disk.

Escaping its texts took 177 ms, and now tests eight bytes at a time. The storm's RPC client held the whole response twice, and now keeps a digest of each file as the library's does,
which took it from 520 to 254 ms. In one local run each with streaming and without head views, a replica then used 2,390 ms through RPC, plus that client, and 2,320 ms through the library. The RPC process
had encoded its backlog before the start, which saves about 55 ms.

## What did not pay

- **Storing transcripts at a low priority until *ready*.** Not built. By the profiles it takes 0.3 s from *ready*, and adds as much to the rejoin, because the shared disk would be idle meanwhile.
- **No weaves for single-writer files.** The estimate was 250 ms. After the sweep, all merges of small files take 28 ms, because each reuses the memory of the last. Not built.
- **Prefetching the leaves of a layer's view.** That function kept its 6.5% of the profile, so its cost is instructions, not cache misses.
- **Not preparing small files** would save 85 MB of new pages, or 220 ms there, and add about as much decoding after the last files part. Not built.

## What stands in the way

With a head view, the path to *ready* is the index (200 ms here), one decompression (150), queuing (100) and reading with provenance (170). No function of the index has more than a
quarter of it. The replica's own merge adds 1,170 ms: views of layers 300, writing blocks 230, selecting versions 190, resolving 160, planning 130, composing 110.

The traces C1 and C2 are unchanged, at 660M and 961M instructions. C2 takes about 150 ms under that load: selecting versions 33, editing the tree 28, loading and queuing runs 43, the index 24,
composing 10. Its index alone takes as long as Yrs, and [the fastest earlier design](short-runs.md) was three times slower than Yrs, so transforming offsets again would not meet the target.

## Old versions

Files from 32 deltas on now get snapshots when small files have many deltas together, which passes `small_files_replay_history`. The storm's small files have about one delta each. For them half of
the 330 ms is zstd, which runs on the reading thread, so **100 ms for all 16,000 is missed**. Packing them into snapshots would write their text a second time after each download. Not built.

A first read without snapshots must still replay, so `first_read_replays_history` stays open: only snapshots from a node could close it.

A live replica still grows by 26 to 37 bytes for each merging save. Moving the index's pages to a private file would return to the figures of [paged-index.md](paged-index.md), 152 and 213 MiB
after 5M saves, which still miss 150 MiB, and would make a disk error abort the process again. Not built.
