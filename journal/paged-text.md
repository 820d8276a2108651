# Text outside the pieces, and one memory budget

**Problem.** An idle joiner of 500 rewrites of a 2 MB file reached 2.3 GiB. A weave kept all inserted text in memory, replay batches
were sized by delta count, and each cache had its own budget.

## Options

| Design | Outcome |
| --- | --- |
| Text inside each piece block, in document order (c05614e) | A read is sequential, but a merge copies and compresses the text of each block that it touches. |
| Pieces refer to the store's chunks | Not built. Files share chunks, so reading one file would decompress the others. |
| **Pages of each file's text, in insertion order** (cae605c) | Chosen. A merge never moves text, and a full page is written once. |

Replay counts decoded bytes. A file that exceeds its share is merged, written to its snapshot and loaded again, which leaves its pages
and blocks on disk.

## Result

Peak memory of a `cdg rpc` joiner that reads the newest and the oldest version while its background pass is still replaying:

| Design | Peak |
| --- | --- |
| Steps of 64 MiB | 260 MiB |
| Steps of 16 MiB for long edits | 299 MiB |
| The same, and pages stay compressed when the snapshot cannot be written (305aa43) | 142 MiB |

I had guessed that the step was too large. But the read and the background pass compete for one snapshot file, and the loser kept its
pages uncompressed. It still keeps them compressed in memory until it gets the file, as does a process on a read-only store.

The price is that a read gathers its ranges from pages. Opening the `typing` deep thread 2M deltas back takes 35 ms of CPU time from
snapshots in memory, of which gathering has 19% and LZ4 15%. The `mixed` one takes 73 ms, about a quarter of it to decode the chunks of
small files, which have no snapshots.

## A live replica

One writer's 5M saves in one file raised a document with an in-memory source from 39 to 56 MiB. Fifty writers that take turns after every
save reached 422 MiB after 1M saves, because each save adds a segment, a label, a record and a stretch. [paged-index.md](paged-index.md) continues.

The same test found a cliff. Stretches stay in memory after a spill, so once they alone exceeded the file's share, every read spilled
again, and progress stopped at 2.25M saves. The share now counts only growth since the last spill, and 5M saves take 23 s
and up to 2.1 GiB.
