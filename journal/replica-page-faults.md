# A storm replica's page faults and stalls

**Problem.** On the storm's machines a `mixed` replica needed 2.3 to 2.8 s of one core until it was ready, and 2.7 to 3.9 s until it had rejoined. First accesses to
pages were a quarter of that: about 2.6 ms for each MB, whatever the page size, because the hypervisor backs a page at its first use. The goal was half the CPU time, and
a peak under 300 MiB. **Both are missed.**

**Method.** One replica process downloads the whole storm from three local nodes through a cache, with a head view. A proxy spreads the files parts over 2 s, as the uploads
do; without it the replica never has time to prepare. Faults were attributed with `perf record -e page-faults` without huge pages, and live memory with a sampling allocator.
The machine's load was 60 to 100, which varies CPU times by 30%, so single changes are judged by their functions' shares, in a build without LTO. First accesses are cheap
on this machine, so it shows their number and not their cost.

## Where it went before these changes

| Until rejoin | CPU ms | MiB first touched |
| --- | --- | --- |
| Index | 180 | 39 |
| Decompressing and queueing runs | 320 | 125 |
| Decoding the view | 180 | 17 |
| Reading text and provenance; the tree; the edit | 240 | 24 |
| Sync thread: BLAKE3 50, AES-GCM 40, CRC-32 40, copies 50, sockets 40, writes 50, the log 40 | 400 | 67 |

The release build takes 1,000 ms in all. Only zstd, with a tenth, has more than 5% of it. The confirming merge adds 700 to 800 ms.

## Each change's own gain

| Change | Before | After |
| --- | --- | --- |
| A thread of low priority faults the heap in, up to 192 MiB resident, once the nodes report mergers: memory first touched by the other threads | 272 MiB | 96 MiB |
| A purge delay of 10 s, not 1 s: faults until the confirmation, without huge pages; with them | 76,800; 4,000 to 14,000 | 59,000; 400 |
| Payloads are joined in one aligned buffer and hashed there, and commits from 64 KiB on bypass the page cache: write calls; `pwrite`; CRC-32 | 1,134; 31 to 39 ms; 33 to 38 ms | 319; 11 to 13; 18 |
| The count of deltas with an uploader is kept, not summed at each commit | Not measured alone | |
| The view's insertions are sorted for each actor, and spans are located in batches | 180 ms | 130 to 150 |
| UTF-8 validation with SIMD | 18 ms | Under 5 |
| Queueing a run changes no reference count | 33 ms | 33: the atomic instruction had only collected the wait for earlier stores |
| A leaf's prefix sum uses SSE2 directly, because the compiler had widened its lengths with 150 shuffles, and the parent's offset is kept: share of the confirming merge | 13.3% | 5.7% |
| A view keeps its length; actor IDs have a list of their own; small frontiers skip their buffer | Not measured alone | |
| A state hash first saves the due snapshots: live heap after it | 259 MiB | 148 |
| The history's small files are no longer prepared (removed in de920343) | About 25 MiB more | About 110 ms more after the last files part, on a replica that was idle |

The prefault moves work into idle time and removes none: a replica's CPU time includes it. In earlier full-size runs its cores were idle for 0.45 to 0.7 s during the uploads.
It gains nothing on hardware with cheap faults, or with an allocator that unmaps a large buffer at once.

## At full size

300 replicas on 38 machines, cached. 648312a6 has none of these changes, and ran once, on the third host. f05c70da also has other changes to uploads and to the confirmation, and
its third run was profiled. So this is no controlled comparison. Thread times are means for each replica, include the confirmation, and come from periodic samples.

| | 648312a6 | f05c70da, hosts 1, 2 and 3 |
| --- | --- | --- |
| CPU ms of the prefault thread | | 245, 152, 163 |
| Of the main and sync threads | 3,666 | 3,313, 3,303, 3,460 |
| CPU ms until rejoin, median | 2,270 | 2,250, 2,110, 2,220 |
| Median ready minus median files parts stored, s | 1.24 | 1.00, 1.07, 0.99 |
| Rejoin, median; p99 | 4.6; 5.9 | 4.6, 4.3, 4.5; 5.3, 5.3, 6.6 |
| Peak MiB before any state hash, median; p99 | 277; 313 | 301, 293, 292; 340, 334, 363 |

The total CPU time until rejoin did not fall. About 0.2 s of it moved into the wait for the uploads, and the time after the last files part fell by as much. That costs 15 to
50 MiB, and its effect on p99 is within the noise. The prefault and the delay stay, because rejoin time is the main target and the peak missed its own without them too.

## Independent check

A model that did not write these changes tested them with real processes.

**The prefault ignored the storm's size.** Mergers start at 10M deltas summed over the replicas, which 15 replicas reach with 750,000 deltas. Each then grew to 192 MiB, so a
container that had sufficed could be too small. A replica now asks a node for the sum of the announced backlogs, every 100 ms for a second, and prefaults only from 10M deltas on.
Six replicas with 10.8M deltas still prefault. The full-size runs above predate that request. A storm of that size still peaks up to 50 MiB higher than without the prefault.

| `storm --profile mixed --scale 0.05 --rpc`, one run each | Peak MiB, median; maximum |
| --- | --- |
| 314628cb, without the prefault and the delay | 117; 132 |
| With both | 212; 225 |
| With the threshold, in a debug build | 139; 153 |

A guard by the cgroup's limit was not built: its usage includes the page cache, and replicas that share a limit would each see the same free memory.

| Check | Result |
| --- | --- |
| 30 kills during a download of 2M deltas, 9 of them with a power loss; 10 downloads with 1 to 22 MiB free; on ext4 and tmpfs | Each store then completed with the reference's state hash, and passed `cdg verify`. A full disk failed the sync as `storage` |
| 12 redactions during a download, half of them on the downloading store | No copy in any file or zstd frame |
| State hashes and `cdg verify` on 8 full or read-only stores | The reference's state hash; at most a warning |
| The tests of `cdg-text` with the portable prefix sum, 15,000 right views and 60,000 seeds of altered ones | All pass |
| `preparing_a_download_leaves_only_the_earlier_chunk_for_the_read` expects one chunk read, not none | Accepted. The old test was right for the removed mechanism. The new count is exact, the texts are still compared, and a second read of the downloaded chunk fails it |

## What failed

- **Prefaulting in blocks of 4 MiB.** mimalloc dedicates each 32 MiB of its arena to a size class until all of it is free, so 45 MiB were never reused. One large buffer is.
- **A fixed amount with a deadline.** If the download was already running, the peak rose to 368 MiB. The limit is now the process's resident size.
- **Decoding queued edits straight into the address table, with a search window at the previous span.** 7% of that function on `typing`, and nothing on `mixed`. Not committed.
- **Keeping small files compressed until the read** would touch 120 MB less, and decompress everything twice. By the figures above those cancel. Not built.
- I expected a weave's fixed size to explain the memory of small files. It is 12 of 130 MiB; the rest is their text and the queues of the large files.

## What stands in the way

**CPU.** Five simultaneous pairs of 4ecb8fc5 and 9ec8facf, paced, under a load of 100 to 140:

| | Before | After |
| --- | --- | --- |
| CPU ms until rejoin, with the prefault | 1,330, 1,360, 1,310, 1,500, 1,550 | 1,380, 1,280, 1,130, 1,260, 1,420 |
| Until the confirmation | 2,570, 2,350, 2,290, 2,520, 2,750 | 2,250, 2,110, 1,990, 2,250, 2,480 |
| Peak MiB until then | 288, 294, 291, 292, 300 | 304, 350, 306, 310, 306 |

So the changes remove about a tenth. The rest is flat: every replica indexes 15M deltas, decompresses 125 MB of text and gathers it once. Halving that needs a replica
that reads without the whole history. Release builds have thin LTO and 16 codegen units, and zstd, BLAKE3, AES-GCM and CRC-32 select their instructions at run time.
Fat LTO and one codegen unit were not measured.

**Memory.** The live heap peaks at 217 MiB, of which 120 are text. The resident peak is 80 to 110 higher, by the allocator's partly used pages, which huge pages fault in whole.

| Peak MiB until the confirmation, paced | |
| --- | --- |
| Neither prefault nor longer delay | 283, 289 |
| The delay alone | 302, 302 |
| Both | 300 to 350, and 337 to 369 after a state hash |
| Both, with an unpaced download | 266, and 292 after a state hash |
| Before these changes; the same without huge pages | 288 to 310, and 352 after a hash; 234 to 269 |

I chose time over the peak. `MIMALLOC_ALLOW_THP=0` and `MIMALLOC_PURGE_DELAY=1000` reverse that choice.

**`typing`.** A replica takes 650 ms until it has rejoined, half of it to decode the view, whose table has 5M insertions, and 1,000 ms more to confirm it. Of the plain merge's 870 ms,
composing takes 360 with no instruction above 2.2%, and writing blocks 200. C2 takes 120 ms: index 24, queueing 29, selecting versions 24, other tree edits 27. None of these changed.

A live replica's growth and the first read without snapshots are also unchanged, for the reasons in [replica-read-cost.md](replica-read-cost.md#old-versions). The former's test bounds
the size of the checkpoint, not resident memory, so moving the pages to a file would not pass it.
