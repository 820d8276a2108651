# The full agent storm

## Problem

The `agent` storm had only run with 1,500 deltas a replica. At 50,000 it is a different workload from `typing`:

| | Deltas | Runs | Characters | Bytes |
| --- | --- | --- | --- | --- |
| Deep thread | 5.0M | 3,818,132 | 478M | 68.5 MB |
| 300 backlogs | 15M | 11,436,848 | 1,430M | 203.8 MB |
| 300 `typing` backlogs | 15M | 28,720 | 42M | about 14 MB |

## Is the generator fair?

It has every kind of delta that the profile calls for, and each streamed line is a run of its own, which is the expensive reading. I
left it unchanged. Two things flatter it:

- All text comes from 84 KB of source. In chunk-sized blocks it compresses 9.0x at zstd level 9, where this repository's Rust compresses
  4.3x and its prose 2.9x. Real agents would send two to three times the bytes.
- Backlogs are stored as finished chunks. A real store has small ones, which the uploader must join and compress first.

## One replica

`cdg-bench storm --profile agent --processes 1 --nodes 1`, with the node and the replica on one core of a loaded machine. At first the
replica took 8.0 s of CPU during the download, 8.6 s after it, and 1,761 MiB. Its patches had exceeded their budget of 96 MiB, so the read loaded
the remaining runs. With the [overlay](overlay.md)'s budget at 512 MiB, and other changes of that hour, it took 12.7 s, 4.1 s and 1,206 MiB.

The profile is flat. Of 15 s in the download, the sync thread's work on run headers is at least 4.5, decompression 1.3 and building
patches 1.3. Of 3.5 s after it, resolving patches is 1.3, looking up causes 0.5 and clearing pages 0.5. The index of all messages and
runs, the patches and the caches make up the memory.

## Each change's own gain

These are user CPU seconds on one core of a loaded machine, for a document over an in-memory source, one for each run. Peaks include
that source, about 1 GiB with the index.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Level 9 for the text of chunks with 2,048 runs (2614c08) | Bytes | 261.4 MB | 203.8 MB |
| Estimate weaves for block edits, with a bounded number of batches (675a639) | Read of all files, not prepared | 6.2, 6.2 s; 2,199 MiB | 11.6 s; 1,543 MiB |
| Build all files' patches in one pass (b654162) | The same | 11.6 s; 1,543 MiB | 4.1, 4.3 s; 1,723 MiB |
| Those two together | `merge`, `agent` at scale 0.2 | 1.10, 1.19, 1.61 s; 533 MiB | 1.14, 1.21, 1.72 s; 443 MiB |
| | `merge`, `typing` | 0.46, 0.46, 0.50 s; 202 MiB | 0.46, 0.47, 0.57 s; 170 MiB |
| Do not collect a single parent (9d9a72d) | Decoding 15M headers | 1.8, 1.8 s | 1.3, 1.5 s |
| Hash messages in store order (decafe8) | State hash, 400 forks of 10,000 deltas | 55.9 s | 21.3, 23.2 s |
| | The same, full storm | 17.2, 22.7 s | 18.6, 21.3 s |
| Plan a snapshot step once, and aim for 5 batches instead of 8 (35a97a5) | Updating all snapshots | 24.9, 25.8, 28.9 s | 17.5, 17.8, 20.4 s |

Level 9 gains 22% here, but 12% on real source and 8% on prose. It adds about 0.1 s to the upload of one backlog.

Transcript order alternates between forks, so each page of messages needs a chunk of every fork. Those of 300 forks just fit the chunk
cache, and those of 400 do not. The state hash now adds up one digest for each message, so that it can read them in any order.

## What failed

- **Smaller batches alone** doubled the read. Every chunk has runs of most files, between transcript lines, so each batch decompresses
  all 1.4 GB. They also slowed the snapshot pass from 19 to 26 s, until the last change above.
- **Larger pages for the state hash** kept its definition and helped with 400 forks, but were slower with 300. They were not committed.
- I expected the store's writes and the host's memory to be cliffs. Neither was.

## Separate machines

One run at decafe8: 3 nodes, 300 replicas with one core each, TLS, and every replica's text and provenance verified.

| Measure | Figure | Bound |
| --- | --- | --- |
| Rejoin p50, p99 | 47.4, 57.6 s | 47.9 s for 61.1 GB at the measured 484 + 463 + 329 MB/s |
| Download complete, p50, p99 | 42.4, 51.3 s | |
| Merge and read after it, p50, p99 | 4.5, 7.6 s | |
| Acknowledgement p99 | 8.1 s | 1.2 s for two copies on the host's link |
| Upload bytes | 1.15x | |
| Peak memory | 1,407 MiB a replica at p99; 1,000 MiB on the host, 365 on a follower | |

## What remains

- Some replicas negotiated again after 6 s, and 15% of the uploads were sent twice. 204 MB arrive at once, and a thread may have 64 MiB
  uncommitted, so the host probably refused them. That is not confirmed.
- Listing all comments takes 10 s after this storm, and 20 s with 400 forks of one short history. Each comment selects its own version.
  A fork that was merged in bulk is one stretch, so that recounts all that the fork touched, including a rewritten file whose
  characters hundreds of forks deleted. The state hash pays this too.
- The first edit of a busy file merges it, which decompresses every chunk. A separate column for transcript text would avoid almost half of that.
