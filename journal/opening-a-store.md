# Opening a store without reading its history

## Problem

Every hook, subagent and `cdg blame` is a new process, and the first design rebuilt the index from all run
headers at each start. Two histories made that slow:

- An editor saves each keystroke as a run of its own, so a store can hold a million runs.
- The deep thread has only 13,000 runs, but its 3,000 forks have about 20 parents each. The largest item
  in its profile was joining their ancestry labels.

## Options

Each figure is one run of 30 or 100 process starts on a shared 32-core VM, at a load average of 90 to 240.
They are several times those of an idle machine, so only large ratios mean anything. The four keystroke
runs (`cdg-bench local-store`) ran at the same time, and the two deep-thread runs (`cdg-bench everyday`) one
after the other.

| Variant | 1M keystrokes: start, p50 ms | Peak MiB | On disk, MB | Deep thread: start and fork, p50 ms |
| --- | --- | --- | --- | --- |
| All headers | 731 | 123 | 3.7 | not measured |
| Series only | 44 | 27 | 3.5 | 59 |
| Checkpoint only | 164 | 159 | 33.7 | not measured |
| Both | 45 | 27 | 3.5 | 20 |

**Series (86aa614).** Adjacent runs of one actor that differ only in ID and time share one index record, and
one entry in their chunk's stored summary. Merging the runs themselves was not an option: a saved run is
immutable, because the host deduplicates by run and a redaction names one. Series do nothing for forks, or
for live co-editing, where most runs have a parent from another actor.

**Checkpoint (0903fae).** The whole index is serialized as one cache file, 1.3 MB on the deep thread. Alone
it is still linear in the number of runs, and makes the keystroke store nine times larger. The two fix
different histories, so both stayed.

The checkpoint uses derived serialization instead of a designed format, so the index's structures remain
free to change. Two guards make that safe. A digest of their source files, computed at build time, rejects
another build's checkpoint. A running hash of the run IDs in each chunk's row rejects the checkpoint of
another history, as after the database alone was restored.

## What did not help

Zeroing huge pages was a third of the CPU profile of a short process. Turning them off in the allocator
lowered peak memory on the deep thread from 31 to 17 MB, but not the start time: 14.0 ms against 13.0 at p50.

A second trial agreed: 17.4 ms of CPU at p50 with huge pages, and 20.4 without.

Building the transcript's B-tree in one pass, instead of by insertion, gained about 1 ms: 16.6, 15.2 and
18.2 ms of CPU at p50 before, and 16.0, 14.3 and 16.7 after, alternating at a load average of 140. The
5 ms target for a subagent is out of reach for a new process on that machine, where `cdg --version` took
5.8 ms of CPU and forking in an empty store at least 6.2. A running process forks in 2 to 4 ms.

## The first edit in a new process

A write read the file's length from a flat view of the snapshot, and the next read decoded the snapshot
again to build the tree. Building the tree at the write decodes it once. The figures are milliseconds of
CPU for one keystroke on a fork 2M deltas old, in the largest file (about 1M deltas), in three alternating
runs at a load average of 150.

| Design | `edit_file` | `merge_branch` | `cdg-bench everyday`: merge-back p99, wall time |
| --- | --- | --- | --- |
| View, then tree | 19, 25, 22 | 63, 44, 36 | 31, 62, 45 |
| Tree at once (chosen) | 134, 46, 34 | 16, 17, 15 | 30, 56, 22 |

The ninth largest file takes about 12 ms for both calls, in either design. Neither meets 20 ms on the largest,
and both gave way to [edits on the stored blocks](reading-snapshots.md).

## A checkpoint of 53 MB

The full `agent` thread has 3.8M runs. Decoding its checkpoint took 150 to 160 ms, and up to 490 under memory
pressure, although opening a version uses almost none of its runs and messages.

Decoding the whole message table on first use was the first plan. It was dropped unbuilt: ingesting a single run
after the checkpoint looks up its cause, so only a store with an exactly current checkpoint would gain.

Instead both tables are stored as compressed pages of 512 records, which decode on first use (b295322). The map
from IDs to messages is replaced by a search in the run table, and the transcript's order is built when first listed.
A loaded snapshot compares its delta count with the file's, instead of testing every run. The checkpoint has 17 MB,
and loads in 13 to 19 ms.

The allocator gave each size class above 84 KiB a page of 4 MiB. Building it without those (fa2e6e2) lowered a
blame's peak from 39 to 21 MiB, and its median time from 6.4 to 6.0 ms.

When snapshots are written is in [snapshot-scheduling.md](snapshot-scheduling.md).
