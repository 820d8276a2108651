# From the last files part to ready

**Problem.** In the cached `mixed` storm, the median replica needed 0.8 to 1.0 s from its last files part until it had read all files, and one with half a core 2 s. The goals were 0.3 s,
and half the touched memory. **Both are missed.** The changes below remove about a tenth of a replica's CPU time until ready, and a third of a merger's memory.

**What the tail is.** In a full-size run of the earlier code, the view left the followers at about 2.5 s, the files parts were stored at 2.3 to 2.6 s, and the replicas' cores were under 3% idle from then
until they had read. So the tail was CPU time, and not a wait for the view. The replicas were idle for 20 to 70% of the uploads.

**Method.** Three local nodes hold the whole storm of seed 7101. One replica process with one merging thread starts from a copy of its store, behind a proxy that passes the files parts at 28 MB/s.
The load of the 32-core machine was 100 to 155, which makes every function about 1.5 times slower than on the storm's machines, and varies single profiles by a quarter.

## Where the main thread's time goes

CPU ms until ready, from one `perf` profile each. The second build has no LTO, and had indexed the history itself, so it kept those chunks' rows and prepared their files.

| Step | Before | After | Change |
| --- | --- | --- | --- |
| Decoding headers; indexing | 113; 233 | 87; 230 | A cause that is its actor's latest message needs no search. That search had 20 ms, and the gain is within the noise |
| Listing the runs that weaves lack | 120 | 40 | A list is extended by the new records. It was rebuilt, with two lookups a run, whenever the index had grown |
| Decompressing and queueing text | 436 | 447 | None |
| The headers of the history's chunks, for its small files | 76 | Not in this profile | None |
| The tree and its sorted list | 58 | 39 | None |
| Merging 16,000 small files | 49 | Under 7 | A file whose only splice is one insertion is read from the queue |
| Decoding the view | 255 | 170 | The version's counts are in one table for all files; later deletions no longer divide the snapshot's rows; a batch's searches are prefetched |
| Tables of causes | 49 | 18 | Records are grouped by actor without a sort, and a single span gets no table |
| Reading text and provenance | 196 | 163 | A cause is in the same cache line as its key |
| The edit and its read | 26 | 23 | None |

Three simultaneous runs of each build, both without LTO and without the prefault, with the sync thread:

| | Before | After | After, without any preparation |
| --- | --- | --- | --- |
| CPU ms until ready | 1,960, 1,840, 2,020 | 1,890, 1,660, 1,660 | 1,810, 1,330, 1,700 |
| Peak MiB until confirmed | 266, 284, 264 | 273, 278, 270 | 268, 272, 269 |

Of the 170 ms for the view, 82 build the address tables, which depend on no view. A read whose view is still pending after its small files now builds them in that time. That keeps the tables of all files
in memory together, about 18 MB by their sizes. Its gain was not measured, because the view was never late in these runs.

## The mergers

A throwaway harness gives the builder the storm's files parts in 16 rounds, on 6 threads, under a load of 70. Three alternating runs; all nine views have equal bytes.

| | CPU ms before the last build | The last build: CPU ms | Its wall ms | Peak MiB, with 33 of input |
| --- | --- | --- | --- | --- |
| Before | 2,430, 2,383, 2,461 | 778, 718, 796 | 222, 188, 292 | 532 to 536 |
| Only edits are decoded, and no text | 2,051, 2,134, 2,119 | 674, 781, 726 | 213, 247, 145 | 323 to 326 |
| Also, the view comes from the open layer | 2,046, 2,180, 2,192 | 613, 603, 582 | 197, 155, 114 | 361 to 366 |

I expected the open layer to halve the last build, because it writes and reads no blocks. It saves a sixth: the two sorts and the resolution of the last round remain. Its layers also stay in memory, and
at 2.6 ms for each new MB those 40 MiB cost about the CPU time that it saves. It stays for its wall time, which is a weak result at this noise. A merger of the earlier code agreed with one of this code on the full-size view.

## The confirming merge

It began as soon as the replica's own transcripts had arrived, with the largest file, which is one step of up to 0.5 s. The other replicas of a storm need up to 2 s longer. A replica that connected with a backlog
now waits for 2 s first, within the same bound of 6 s. Confirmation is that much later. The gain for the others was not measured alone.

A lower priority was rejected. The merge runs on the caller's thread, which could not regain its priority, and a request would wait behind a starved step.

## Preparation

A temporary switch compared three options at full size, cached, one run each (ececfa47). The run without preparation had slow uploads, which gave the other work more idle time.

| Queued during the download | Last files part to read, s: p50; p99 | CPU s until rejoin: p50; p99 | Peak MiB |
| --- | --- | --- | --- |
| Nothing | 1.24; 2.06 | 1.88; 2.80 | 255 |
| The downloaded runs, as before | 0.98; 1.74 | 2.19; 2.75 | 275 |
| **Also the history's small files, in idle time** | **0.84; 1.58** | 2.09; 2.92 | 293 |

An earlier pair of the first two gave 1.17 and 1.06 s. So each step costs about 20 MiB, and shortens the tail, because the cores are idle until the uploads end and busy afterwards. The last row restores what
[de920343 had removed](replica-page-faults.md) for its memory. It starts once the download has changed a quarter of the files, not half.

Before this work the median was 0.92 s, on other machines. It has hardly fallen, probably because more transcripts are now stored during the read, on the same cores: without these changes, three such runs took 1.02 to 1.09 s and one 1.59. Waiting in the read was 1.2% of the replicas' time.

## Not built

| Option | Why not |
| --- | --- |
| Queueing a chunk's runs while it is indexed | The extended lists have most of its gain, and a replica that is behind would keep the small files' text, which its sweep now drops file by file |
| Keeping each run's cause in the queue | About 35 ms by the profile, for 7 MB more |
| Resolving on a copy of the graph while the merger indexes | About 0.1 s for the view, but the replicas were busy until after it had arrived |
| Freeing a file's decoded view after a read of all files | 12 MB, but the confirmation would decode each view again |

## What stands in the way

No function but zstd, with 13%, has more than 4% of the main thread, and most of the others wait for cache misses. The main thread first touches 157 MB in a paced run without huge pages: 76 for text
and queues, 44 for the index, and the rest for snapshots, the tree and the read. The sync thread touches 93. The head has 112 MB of text, and a view refers to all of the large files' text at once, so
halving either the time or the memory needs a replica that reads without the whole history, which is a new format.
