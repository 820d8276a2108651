# Reading forks without merging them

The overlay was removed in 07851c2. [bulk-layers.md](bulk-layers.md) describes its replacement.

**Problem.** On separate machines the storm's download was at the network's roofline, and 1.7 to 2.8 s of merging followed it
([storm-downloads.md](storm-downloads.md)). The bulk merge's profile was flat, so no local change would halve it.

Most of its work concerns what the reader never sees. 5.0M edits leave 2.2M visible spans, but the merge also keeps each tombstone,
its deleter and two Fugue depths, and sorts 2.4M deleted ranges. Rejoining needs only the text and provenance of one version.

**Method.** One replica of the `typing` storm on one core, with its own store. The 300 backlogs arrive in random order in 20 or 50
parts, and it prepares after each. *Tail* is the CPU time after the last part. The machine was at a load of 40 to 180 and times vary by
2x, so each row gives the best of its runs, and small changes were judged by instruction counts.

## Options

| Design | Total | Tail | Outcome |
| --- | --- | --- | --- |
| Bulk merge, composing during the download (c9a0228) | 1,133 ms | 691 ms | Now only for edits, other versions and snapshots |
| **Overlay of patches** (e542f41) | 827 ms | 429 ms | Chosen |
| Resolve patches in rounds during the download | | | Not built. Forks arrive in random version order, so each round repeats the sweep over all versions: about 50 ms, to save at most 80. |
| Replace the tree by bitmaps of each version | | | Not built. Estimated 100 ms less, for a second implementation of versions and of the Fugue rule. |

The price of the overlay: the first edit of a file after a storm, or the background snapshot pass, repeats the composition. Before,
that was already so for the files beyond the weave budget, which were most of them.

## Each change's own gain

| Change | Before | After |
| --- | --- | --- |
| Load the forked files' trees while the download leaves the core idle, and free decoded chunks after each step (ef00f6f); with the faster snapshot format | tail 429 ms | 251 ms |
| A forward scanner instead of the tree's cursor; no access to the piece for an insertion inside it; a branch-free digest (50f4453) | tail 251 ms | 200 to 215 ms |
| AVX2 for the piece table, relative to decompression in the same run | 4.6 | 4.3 |
| The population count instruction too. Without it LLVM counted the comparison mask with byte shuffles. | 8.9 to 9.9 | 7.7 |
| Keep the result in blocks of 256 spans. The allocator did not give the freed leaves' memory to large buffers. | peak 261 to 268 MiB | 235 to 246 MiB |
| Prepare on one thread | 237 MiB before the tail | 223 MiB |
| zstd 9 for the text of long backlogs (4e7105e) | 4.37 GB down | 4.12 GB, for 1.9 ms on the writer |

On an idle 32-core machine, alternating, the overlay with the first and the last of these took rejoin p99 from 20.2, 17.0 and 19.4 s to
12.6, 13.3 and 12.6 s.

## What failed

- **Groups of 16 entries; AVX-512.** Within the noise. The splice is bound by the latency from one edit's stores to the next one's loads.
- **Separating the decoding of edits from the splice loop** saved only 3% of the instructions.
- **The scanner on `scattered`** gained nothing: its 3.5 s tail is cache misses and searches among concurrent insertions.
- **A two-way cache of causes; testing a small file's actors instead of a version difference; reading small files first.** No
  measurable change.
- **A bound on the piece table's size** (bd08344) was meant to stop backward typing from growing 30x at 10x. It made that case slower,
  844 ms instead of 254, because the tree is slower still. The bound is now on seek distance. That commit also ignored the table's
  failure and returned wrong text; `cdg-bench scaling` caught it, and test builds now have a bound small enough to cross.
- **Higher zstd levels for tags and operands** gain 2% and 1% at level 9.
- **The benchmark hid a regression.** It reads all files in one call. `cdg rpc` reads them one by one, and kept preparing between the
  reads, which freed the chunks that the next read needed: 2.4 s instead of 1.0. A read now cancels the remaining steps.

The same test through `cdg rpc` showed that `get_state_hash` still merged every file, and that `list_conflicts` took 23 s and 1.7 GB after
a storm. The hash now uses overlays. Listing each side of an overlap once, and first testing whether any edit of the file could clear it,
brought conflicts to 12 s and 500 MiB. That is still quadratic in the forks that delete the same text.

## Roofline of one replica

| Phase | Work | Estimated bound | Measured | Instructions |
| --- | --- | --- | --- | --- |
| Decode | 13.7 MB to 54 MB | 30 ms | 35 ms | 0.4G |
| Build patches | 5.0M edits, each with 1.8 mispredicted branches and one dependent store and load | 100 ms | 230 ms | 2.0G |
| Load trees | 2.2M pieces, 100 MB | 20 ms | 55 ms | 0.5G |
| Resolve | 7,766 file versions | 30 ms | 110 ms | 1.1G |
| Materialize and read | 24.5M characters in 3.0M spans | 20 ms | 90 ms | 0.8G |

The first three overlap the download. The rest, 0.6G instructions, is indexing and SQLite. Clearing fresh pages adds 50 ms when the
hypervisor has backed them, and up to 900 ms when it has not.
