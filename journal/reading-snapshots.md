# Reading a snapshot without loading it

## Problem

[One snapshot for each file](snapshots.md) answers every version, but each read decoded all of it, and each merge built its B-tree.
On the deep thread that missed three targets. On the full `agent` thread, with 478M inserted characters of which 7.6M are visible,
opening an old version took over a second, against a promise of 300 ms.

**Roofline.** The deep thread has 2.16M pieces and 15.7 MB of text. The version 2M deltas back shows 4.2 MB in 543,000 spans. At
about 1.5 ns for each piece, 3 GB/s for decompression and 8 GB/s from the page cache, it should take about 15 ms, plus 5 ms to start a
process. The profile instead had zstd first, then varint columns. Under load, 56% of the time went to zeroing fresh pages: reading
12 MB of snapshots touched 100 MiB.

## Design

Blocks shrank from 8,000 pieces to 1,000, and each has a *summary*: for each stretch with a stamp in it, the range of those stamps
and the characters inserted minus those deleted. The sum over a version's stretches is the block's visible length. It is wrong
if the version cuts a range, or has a concurrent second deletion without the first. The summary detects both, and that block is then
decoded. The deep thread needs 53,526 entries and 2,029 pairs of deletions.

With lengths known, a blame decodes one block, an edit decodes the blocks that it touches, and a block without visible text is not
read from disk. A rewrite's text is contiguous in the weave, so this skips other generations without grouping pieces by lifetime.

The alternative was a B-tree with leaves that decode on demand. It needs the same summaries, and puts a check and an error path into
every step of the merge loop. It was not built. Edits on blocks are linear scans instead, and give way to the tree when they have cost
too much.

## Result

Idle 32-core VM, `cdg-bench deep-thread`, three alternating runs of 100 versions. Figures are p99 in ms.

| Measure | Whole snapshots (c9a0228) | Blocks (54a9e30) |
| --- | --- | --- |
| Open all files 2M deltas back | 102, 118, 126 | 40, 42, 41 |
| The same with a cold page cache | 129, 139, 159 | 100, 115, 89 |
| The same with all provenance | 289, 288, 269 | 125, 127, 116 |
| Merge an old keystroke | 64, 68, 50 | 15, 18, 15 |
| Blame in a new process | 46, 47, 37 | 7.5, 8.0, 9.0 |
| Blame, warm, at a random version | 3.4, 3.4, 3.5 | 0.68, 0.68, 0.61 |
| Blame, warm, at the same version | 0.03, 0.04, 0.05 | 0.08, 0.09, 0.05 |
| Store with caches, MB | 17.0 | 30.0 |

## Each change

One core of a loaded VM, so compare only within a row. Medians are of 21 alternating runs.

| Change | Its own gain |
| --- | --- |
| Summaries, SIMD bit-packed columns and LZ4, together (d1d6026) | Open: 60 to 34 ms. With provenance: 177 to 74. Loading every tree: 389 to 114. Three runs, one, and one |
| The C library for LZ4 instead of `lz4_flex`, decoding in place (9e8a819) | Open: median 50 to 47 ms |
| No 4 MiB pages in the allocator (fa2e6e2) | 57 to 34 MiB; no change in the median time |
| A separate part for text that outlives its stretch (3cd2a82) | 40% of text and pieces are skipped. Open: about 46 to 38 ms, after subtracting 17 ms of a stale index from the second. It adds 2 MB |
| Recompute all file states when the version is far away (9ea38e8) | Removes a function that had 9% of the warm blame profile |
| Outlines stored together, and announced to the kernel (2136d95) | Cold `agent` open: 794, 492, 455 to 329, 381, 351 ms |
| Differences and conflict checks on blocks (54a9e30) | `merge_branch` of a keystroke in the largest file, new process: 16–22 to 1.3–2.3 ms |

The `agent` thread needed two more changes, measured together (b295322): 841 to 130–146 ms. Its smallest files had under 1,024 deltas
and so no snapshots, but their runs were spread over the chunks, whose decoding was over a third of the profile. And its index took 160 ms to
load ([opening-a-store.md](opening-a-store.md)). On the idle VM, 15 old versions of it then opened in 165 ms at p50 and 198 at worst,
or 259 at worst with a cold page cache.

## Wrong guesses

- I expected blocks to be only a gain for merges. They moved the building of the tree from a subagent's first edit into some later
  merge-back, whose worst time rose from 5–11 ms to 26–38 ms. Each change of version recounted every summary, which used up the scan
  budget. Now an index from stretches to blocks limits the recount, the budget is four times the tree's cost, and saving a snapshot
  resets it. A merge-back then took 6.1–7.0 ms at p50 and 16–19 at p99 (d7ed31c), against 3.3–4.3 and 7.4–8.3 with a
  tree built in advance. That is within its 25 ms target, and is the price of this design. Passing the conflict check only the pieces
  around each change lowered p50 from 10.8 and 14.7 to 8.5 and 13.7 ms on a loaded machine, where p99 was too noisy to compare. That
  change is not in the product.
- The old decoder was total instead of validating, on the belief that validation costs a replay. Checking that a snapshot is *right*
  does. Checking that no read can panic is a range check on each column, plus comparing each summary with the block when it is decoded.

## Damage found late

Blocks are verified when they are read, so any read can fail. Returning errors from every read would have reached each caller of
`FileReader`, none of which can rebuild anything. Instead a damaged weave becomes empty and records the error, and the document
repeats the read on a weave replayed from the deltas. Read closures are `Fn` for that reason. The fuzz target now runs every query on
the altered snapshot, and found no panic in 314,000 inputs.

Memory-mapping would save the copy, about 5% of an open. It was rejected because a bad sector in a cache would then kill the process.

## What remains

- A file whose tree has been built, by a large merge, by comments or by a full conflict listing, still blames a distant version through
  the tree, in 3 to 5 ms at p99.
- Every load reads all of a file's stretches and summaries. That is proportional to history, at about a hundredth of its size.
