# The storm through `cdg watch`

## Problem

At b3e5ee14 the storm took 19.0 s at p99 through `cdg watch`, against 4.4 to 6.4 s through the library. A watcher used 9 s of CPU time, and the final
`cdg blame` took 1.4 s. A flat profile showed nothing above 6%. A call tree did.

## Method

One prepared directory of the full `mixed` storm (seed 7101) was restored for each run, against a local node that had all 15M deltas. The watcher had
one engine thread. It replaces 200 files and creates 12,013, of 16,200 with 143 MB, nearly all in one directory. `cdg blame` of the busiest file
started at the `updated` event. The 32-core machine had a load of 80 to 140, so only CPU times mean anything.

## Profile

CPU milliseconds until `cdg blame` has ended, from one `perf` run each. Parts below 40 ms are left out.

| Part | Before | After | Change |
| --- | --- | --- | --- |
| Listing the conflicts of 200 files | 1,640 | 0 | Moved behind the files' event |
| Indexing the external IDs of all transcripts | 1,490 | 0 | Moved 2 s behind it. The snapshot pass needs that index anyway |
| Reading the chunk of each new fork and merge | 870 | 0 | Removed |
| Creating and renaming files | 1,200, and 460 of the method's own | 510 | One hash instead of two, one lookup of a free name instead of four, fewer wakeups of the reader below |
| The inotify reader | Not recorded; 240 midway | 90 | Reads every 2 ms in a burst, and does not normalize temporary names |
| Indexing, decoding and merging | 2,240 | 2,040 | Prepared during the download without sleeping |
| Snapshots | 120, during the download | 230, after the files | They now spare each command its own indexing and merging |
| Download | Not recorded | 570 | |
| The scan that reads the written files | 180 | 190 | |
| `cdg blame` | 1,340 | 240 | Loads those snapshots |

Whole runs, alternating, without the same day's changes of the engine and the allocator. Times are seconds, and all runs wrote the same files.

| Build | Watcher's CPU time until `updated` | That of `cdg blame` | Time until `updated` | Peak MiB |
| --- | --- | --- | --- | --- |
| b3e5ee14 | 8.3, 8.6, 8.1 | 1.5, 1.5, 1.4 | 13.5, 8.9, 8.6 | 451 to 478 |
| Before | 9.6, 7.9, 10.2 | 1.4, 1.4, 1.1 | 10.8, 8.4, 10.6 | 461 to 475 |
| After | 4.9, 4.5, 5.7 | 0.26, 0.35, 0.48 | 4.7, 4.3, 5.3 | 402 to 418 |

The changes were built in two groups, so each one's gain is its row of the profile, and not a run of its own.

## Decisions

**Conflicts after the files.** A checkout already listed them last, but under the record lease and before the watcher's event. Conflicts are derived from
the deltas, so nothing is stored that a crash could lose, and `cdg status` computes them by itself. After 10,000 new deltas, the watcher releases the lease
and reports the files first.

| Option | Result |
| --- | --- |
| On a thread of low priority | Not built. The document has one owner, so a starved thread would stop the recording |
| In the pass that reads the files | Not built. It would delay the files, and no merge is repeated: the 200 files come from their snapshots |
| 2 s later, because the 1.6 s would compete with the next command for one core | Built, and measured above (7d4532a0). Removed when the engine's check had fallen to 0.1 s (2ee0a955) |
| At once after the event, without the lease | Chosen |

**The index of external IDs.** A directory without git looks up the messages that say which ignored files git tracks, after each checkout. The first lookup
decodes every transcript. Those messages decide whether an edit is private, so they cannot simply wait. They only set a file's exemption from the ignore
rules, though. So the watcher postpones the lookup only if no recorded file is exempt or ignored, which takes 30 ms to check. A rule that the user adds
within the 2 s leaves an edit unrecorded and listed, which is the safe side. A directory with such a file still pays for the index before its event.

**Markers.** A checkout warns about a hold that was accepted and dropped concurrently, and read every new marker to find one. The index says whether the
thread has any closed hold. With one, the markers are read in the order of their chunks, which took 285 ms instead of 870. The first attempt asked only for
a held branch, and gained nothing more than that order: each guest's announcement is one.

**The end of a download.** A busy host pauses downloads, and a checkout in a pause merges and writes the large files twice. The watcher now also waits
for a sync that starts in the pause. Snapshots could start in such a pause too. One replica against an idle node has no pauses, so the gain is not measured.

**New files first.** A bulk checkout stages its new files, and syncs them on another thread while it merges the others. Peak memory fell from 467 to 416 MiB,
together with the change of the markers. The overlap itself needs an idle disk to be measured.

**The benchmark** read the whole tree again after each event, also after each second's transcript progress, and held all 143 MB. It now does so after an
`updated` event, one file at a time. Compare old and new `cdg` with one `cdg-bench`.

## Wrong guesses and rejected options

- Small files were not merged or decompressed twice: only 200 files can have overlaps, and one sweep reads all files.
- A third of the time for creating files was ext4's `recently_deleted`, because the method had just deleted the previous run's files.
- A checkout could store the fingerprints of the files that it writes, to spare the next scan 130 ms of reads. The rename changes a file's `ctime`, so a write
  of the same size in that clock tick which restores the `mtime` would stay unrecorded. Not built.

## What stands in the way

**The target of 8 s is missed.** One run each on 41 machines, in seconds. The second build also has the same day's other changes, and no LTO.

| Build | Rejoined: half; 90%; 99% | A watcher's CPU time, median; p99 | `cdg blame`, median |
| --- | --- | --- | --- |
| Before | 19.1; 24.6; 28.6 | 12.5; 16.1 | 1.7 |
| ececfa47 | 9.6; 12.5; 19.0 | 6.6; 10.5 | 0.6 |

The files parts are stored at 2.7 s, and cores are then busy until the end. On the profiled machine the kernel takes 54% of the watchers' main threads, and the
first access to pages a fifth. Why the last 5% of the replicas need 6 s more than the others was not examined.

On one machine, the watcher's own merge takes 1.3 s, which the library leaves to head views until it is ready. Files cost 0.8 s of CPU time and two `syncfs`, each of which also waits for the
other replicas of the machine. The watcher gets no heap prefault, because only the mergers, which it does not ask, know a storm's size.
