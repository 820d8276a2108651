# A node with 100,000 files

## Problem

Six terabytes are about 100,000 segments and sealed files. `examples/measure_many_files.rs` of `cdg-storage` builds that many of 8 KiB, and measures the CPU time
of each call that the node's thread makes. With sealed values, the erasure of one key wrote 10.7 GB of manifests at 10,000 files, a hundred times as much as at 1,000.

| Cause | Cost |
| --- | --- |
| A sealed file spans much of the key space, so most overlap any tombstone. Each got its own job, and a new generation in the manifest even without a match | One manifest for each file |
| Each manifest copied and wrote the descriptions of all files, and tested each tombstone against them | Linear in each change |
| Each tick summed all sizes and searched all files for an erasure; a change beside a snapshot copied its layer | Linear in each tick |

## Options

| Question | Option | Outcome |
| --- | --- | --- |
| Finding the files of an erasure | An interval tree of the files' key ranges | Not built. At 10,000 sealed files, 9,600 overlapped one key, so it would select nearly all. |
| | Follow the references in the layers | Not built. An overwritten value has no reference, and must be erased too. |
| | **A sweep: jobs look the ranges up in many files, and record nothing for those without a match** | Chosen. It is linear, outside the node's thread, and one sweep serves all tombstones that are due. A restart repeats it. |
| The manifest | Append edits to it | Not built. It also holds the Raft checkpoint, whose text must leave the disk with an erasure, and a damaged last edit would look like a torn one. |
| | **Replace a small root, which commits a prefix of an append-only list by its length and checksum** | Chosen. It costs one more sync when files change, so it starts at 1,024 files. Version 3 keeps the old layout, so a rollback works. |
| Layers | A persistent B-tree | Not built. A seek would need an owned key. |
| | **Shared chunks of 256 segments** | Chosen. A read still searches slices. |

## Results

One run each, `--profile fast`, on tmpfs beside a load of 50 to 130. The old code was not run at 100,000 files, whose growth alone would write 800 GB of manifests.

| Sealed values of 1,000 bytes | Old, 1,000 files | Old, 10,000 | New, 1,000 | New, 10,000 | New, 100,000 |
| --- | --- | --- | --- | --- | --- |
| Longest call during growth | 0.14 ms | 2.8 ms | 0.09 ms | 0.07 ms | 0.28 ms |
| One idle tick | 30 µs | 360 µs | 2 µs | 2 µs | 1 µs |
| Manifest bytes for one checkpoint and its compaction | 219 kB | 2.2 MB | 219 kB | 477 B | 310 B |
| Erasure of one key: the node's thread | 86 ms | 8.6 s | 0.08 ms | 0.13 ms | 0.27 ms |
| The same: jobs | 1,925 | 19,235 | 9 | 9 | 19 |
| The same: wall time | 0.27 s | 24 s | 0.05 s | 0.38 s | 2.5 s |

The sweep alone accounts for the last three rows at 1,000 files, where the list is not used yet. The list alone accounts for the manifest bytes.

With values of 400 bytes, which stay in the layers, the longest call during growth was 0.22 and 3.3 ms before, and is 0.09, 0.11 and 2.28 ms now. That last
figure is the longest of 2.6 million calls, whose mean is 4 µs, and misses the target of 2 ms. Its cause was not found. Each phase at that size after the growth stays below 0.04 ms.

## What remains

- A sweep reads up to three blocks of each overlapping sealed file. From a cold disk with 3,000 reads a second, that is an estimated 100 s at 100,000 files.
- A start opens every file: 1.2 to 1.8 s at 100,000 with a warm cache.
- Each read still visits all tombstones, and more of them wait during a long sweep.
