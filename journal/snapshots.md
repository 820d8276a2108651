# Snapshots: one weave for each file

**Problem.** A version 2M deltas back must open in under 300 ms, with about 30 MB of caches.

A snapshot that can start a replay needs its tombstones, so it is nearly as large as the history before it. Adding the deleting
deltas to it costs little more, and then it answers every earlier version by filtering, because Fugue order does not depend on the
version. That leaves the question of whether a series of snapshots is still worth having.

**Measurement.** The deep thread (5M deltas, 3.1 MB encoded), reading all 200 files at delta 2.95M on one core, without opening a
store. Best of three on a loaded machine. A series starts from the last snapshot before the version and replays forward.

| Spacing in deltas | Without sharing | Equal blocks shared | Open |
| --- | --- | --- | --- |
| 100,000 | 228 MB | 199 MB | 80 ms |
| 500,000 | 63 MB | 63 MB | 97 ms |
| One snapshot, filtered | 12 MB | 12 MB | 36 ms |

**Decision.** One snapshot: it is both the smallest and the fastest, because filtering streams over columns while a replay has to
build the B-tree. The experiment is in fa829fa and was removed in b3cf45d.

**Wrong guess.** I expected block sharing to make a series cheap. A block has about 8,000 pieces, and 100,000 deltas touch nearly
every block. Sharing helps only the everyday case, a rewrite after a few edits.

**What it cost.** Reading any version took time in proportion to the file's whole history, even an early version. Histories that
are mostly tombstones, such as repeated whole-file rewrites, paid the most. [reading-snapshots.md](reading-snapshots.md) has the format
that replaced this one.

| Change | Its own gain |
| --- | --- |
| Skip the index and depth columns unless the version cuts a stretch of the block | Text takes 52 ms where text and provenance take 288 ms |
| Read provenance from a flat list instead of building the tree | 226–319 ms to 174–263 ms; 181 MiB to 119 MiB |
| Copy adjacent visible pieces together | 59 ms to 48 ms |
