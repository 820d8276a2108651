# The index under the memory budget

**Problem.** Fifty writers that take turns make every save a merge. Each one added a segment, two label nodes, a group, a record and often a
stretch, and no budget covered them: 1.5 to 2.1 GiB after 5M saves.

**Method.** `cdg-bench live-replica`, with a real store. Peak resident memory.

## Options

| Design | Outcome |
| --- | --- |
| Drop the structure before a critical version, as Eg-walker does | Not built. One unmerged fork means that there is none, and old versions must stay readable. |
| Lists in a mapped temporary file | Not built. It writes the whole 1 GiB, and the checkpoint stays that large. |
| Compressed pages in memory (24e7125) | 25 bytes a save, and each checkpoint copies them all: 379 MiB after 2M saves, and rising. |
| Compressed pages read from the checkpoint's blocks on demand (406ee9c) | A new checkpoint shares the old blocks, and the heap levels at 120 MiB. Removed: damage to the file aborted the process. |
| **The same blocks, verified once and kept in memory** | Chosen. A checkpoint shares them without a copy, and no lookup reads a file. |

A list keeps its latest items in one buffer, so a thread that never exceeds the budget or saves a checkpoint pays one subtraction for an access.

## Each further change

| Change | Before | After |
| --- | --- | --- |
| A file that four reads have extended gets the budget of cached files, not that of a storm: one writer | 198 MiB | 171 MiB |
| Evictions of a few small files are encoded on the calling thread: fifty writers, 2M saves | 235 MiB | 184 MiB |
| A stretch may touch one more leaf for each 4,096 stretches of its file, so their number grows with a square root | not measured alone | |

I first blamed the gap between heap and resident memory on huge pages and the purge delay. Neither setting mattered. It was the heaps of 32
pool threads.

## Result with pages read on demand

5M saves on an idle VM, one run each, at 2909940. MiB.

| Writers, files | After 2.5M | After 5M | After reading every file | After a hash of all provenance |
| --- | --- | --- | --- | --- |
| 1, 200 | 141 | 162 | 162 | 230 |
| 50, 1 | 147 | 152 | 152 | 355 |
| 50, 200 | 209 | 213 | 360 | 504 |

Memory is level, but above the 150 MiB target. **A read that needs records from the whole history still decodes all their pages**, because it
holds references into them until it ends. Trimming after every file would make a thread of ten times the size decode its labels once for each file.

## Why the blocks stay in memory

Ancestry queries cannot return an error. So when another program overwrote or truncated the open checkpoint, or the disk failed a read, the
process aborted. Removal and replacement by a rename were harmless, because the descriptor kept the old file.

| Repair | Outcome |
| --- | --- |
| Return an error from every lookup | Not built. It would keep memory level, but changes every query of the graph and the inner loops of the merge. |
| Unwind to the request, and rebuild the document | Not built. Release builds abort on a panic, and a library cannot choose that for its users. |
| Return a placeholder page, and discard the result | Not built. A placeholder breaks invariants, so a query could panic or loop. |
| Rebuild one page from the log | Not built. Labels depend on the reads between arrivals, so a page is not reproducible. |
| Copy the blocks to an unlinked file of the process | Not built. No other program could alter it, but a disk error would still abort. |
| **Keep the blocks in memory** | Chosen. It removes the failure, and memory grows with the merges again. |

The cost, at cfa2ad6, with fifty writers. Peak MiB, one run each on a loaded machine. The earlier 2M figures are from that machine, and the
earlier 5M figures from the table above.

| Files, saves | After the saves | After reading every file | After a hash of all provenance |
| --- | --- | --- | --- |
| 1, 2M | 176, from 129 | 176, from 129 | 246, from 185 |
| 1, 5M | 276, from 152 | 288, from 152 | 504, from 355 |
| 200, 5M | 390, from 213 | 524, from 360 | 715, from 504 |

Each checkpoint now also compares the blocks with those in the file, and so replaces a damaged one. Its time was not measured.
