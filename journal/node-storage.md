# Node storage: a log and a small log-structured store

## Problem

A node needs one sync for 256 Raft groups, no cost for each of 4.4 million dormant threads, physical
erasure, and a simulated disk under all of it. The libraries that were tried for the design dropped
the rest of a log after one flipped bit, and none of them runs on a simulated disk.

## Decisions that were not measured

- **Shared sorted segments, not one file for each thread.** A file for each thread costs a 4 KiB
  block and an inode, and a checkpoint would sync 25,000 files.
- **The Raft checkpoint is stored in the manifest.** The store then needs no applied index for each
  shard, and a crash leaves either the old state with its log or the new one.
- **An unsynced marker, not a second sync, proves that the last frame was durable.** A second sync
  would double the commit latency. If a power loss drops the marker *and* that frame is damaged, the
  directory looks like an older copy, which recovery tolerates after every start.
- **Range tombstones live in the manifest.** Redaction, thread deletion and the removal of a shard
  are then one mechanism, which rewrites only the segments that hold the range.
- **Repair replaces the whole directory, but renames it first.** All shards share the log, so
  damage there cannot be attributed to one shard. Deleting the files would let one flipped bit on
  each of three nodes destroy everything. Damage in a segment could be repaired shard by shard;
  that is not built, so one bad block costs a transfer of all the node's shards.

## Measurements

`cargo run --release -p cdg-storage --example measure_storage`: 4.4 million keys with 200-byte values,
half of them random bytes, in a warm page cache. Three alternating runs of each variant, on a shared
32-core VM with a load average near 40. The variants were one-line changes and were not committed.

| Choice | Chosen | Alternative |
| --- | --- | --- |
| Commit of 8 KiB, p50 | zero-filled extension: 154, 175, 221 µs | plain append: 337, 1,100, 2,700 µs |
| The same, p99 | 4.6, 4.0, 4.5 ms | 0.8, 10.4, 9.4 ms |
| Put, in the node thread | append, sort on first read: 96, 73, 112 ns | insert into the B-tree: 893, 1,006, 922 ns |
| Segment bytes | zstd level 1: 493 MB | uncompressed: 978 MB |
| Get over 8 layers, p50 | zstd level 1: 75, 72, 62 µs | uncompressed: 65, 60, 60 µs |
| The same | 8 KiB blocks: 75, 72, 62 µs | 4 KiB blocks: 69, 64, 60 µs, and 3% more bytes |

Wrong guess: decompression was expected to dominate a lookup. It is about a tenth of it, so blocks
stay compressed. Bloom filters are not built: most reads are range scans, and a live upload reads
nothing.

## Reusing log files

Zero-filling moves the journal commit to every extension, and at 104,000 uploads/s there are dozens
of extensions a second. Commit `cac0700` overwrites an obsolete log file instead. Under that load, on
three 8-core VMs, the duration of one log job was:

| Log file | p50 | p90 | p99 |
| --- | --- | --- | --- |
| New, zero-filled (one run) | 1.1 ms | 4.8 ms | 11.5 ms |
| Reused (four runs) | 0.7 to 1.2 ms | 1.6 to 3.3 ms | 5.4 to 7.7 ms |

A reused file keeps old records after the new ones, so a checkpoint that erases data starts an empty
file and removes the spare one.

## Sealed files and free space

Every compaction tier rewrote every value, and kept its input until the end, so half of the disk had to be free.

| Option | Consequence |
| --- | --- |
| A value log addressed by offset | An erasure must punch holes, which a reader's snapshot sees as damage, or rewrite every reference. Not built. |
| Separate large values at each flush | One write less, but files of a few megabytes that span all shards: hundreds of thousands of descriptors for 6 TB. Not built. |
| Separate them in the first large compaction, into a segment addressed by key (**chosen**) | Files of 128 MiB with narrow key ranges, rewritten without their references by the existing erasure job. |

With tiny limits, 1 MB of 2 kB values in scattered order writes 2.26 MB of segments. An erasure examines only sealed files that have garbage, because erasing a
reference is what makes garbage. Each compaction step now installs its output and drops the consumed input.

A ballast file for the disk reserve was not built. It would also cover other programs that fill the disk, but every test node and every copy of a directory would pay for it.
