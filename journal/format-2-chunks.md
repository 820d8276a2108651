# Chunks of format 2

## Problem

The storm's 3.1 s held only for backlogs saved 500 deltas at a time, without transcripts. The `keystroke` and `mixed` profiles
(30103a0, bb6b784) were added first. Their generator was also built against c05614e, to record the figures before any speed work:
41 machines with 8 cores, TLS, 2.6 GB/s of raw egress from the three nodes, one run each.

| Profile | Bytes for each replica | Rejoin p99 | Acknowledged p99 | Replica CPU, p50 | Replica memory |
| --- | --- | --- | --- | --- | --- |
| `typing` | 13.7 MB | 3.08 s | 0.38 s | 2.1 s | 242 MiB |
| `keystroke` | 74.2 MB | 16.2 s | 3.9 s | 10.2 s | 349 MiB |
| `mixed` | 258 MB | 60.3 s | 4.3 s | 44 s | 1,242 MiB |

Two of the 38 client machines had not finished `mixed` and its state hash after 100 s, so its row has 284 replicas and understates
the p99. With regular gaps the keystrokes had cost 3.5 times the bytes of `typing`; with irregular gaps they cost 5.4 times.

## Where the transcript is separated

The streams could be separate logs, or parts of one chunk. Separate logs need their own ranges, cursors and redaction
bookkeeping, and a zstd prefix then points from one log into another. As parts of one chunk, a redaction encodes both again
together, and the prefix is always the same chunk's code. The price is that a transcript fits only the exact files part that it was
encoded with. After a redaction or a join on the host, a replica that holds only the old files part downloads that chunk whole.

A digest on every chunk would add 16 bytes and a hash to each live keystroke. A transcript under 1 KiB has none, and never leaves its
files part.

## Line lengths

A streamed line nearly always ends at its only line break. Coding that case as 0 makes the column of 14M lengths 0.4 MB for the
whole storm; a byte for each line would be 13 MB before compression. A redaction can replace a line break, so it codes the lengths again.

Times of lines, in milliseconds with log-normal gaps, take 16 MB, and random external IDs 15 MB. Neither compresses.

## Chunk size and compression level

Megabytes for the whole `mixed` storm, extrapolated from 8 backlogs; code + message text, with the code as the prefix:

| Chunk, before compression | Level 3 | Level 6 | Level 9 | Level 12 | Level 15 | Level 19 |
| --- | --- | --- | --- | --- | --- | --- |
| 512 KiB | 29.9 + 154 | 29.2 + 138 | 28.6 + 135 | 28.4 + 133 | 28.0 + 131 | 27.9 + 128 |
| 1 MiB | 26.7 + 148 | 25.6 + 130 | 24.9 + 127 | 24.6 + 125 | 24.2 + 123 | 24.1 + 119 |
| 3 MiB | 23.9 + 148 | 22.0 + 128 | **21.6 + 121** | 21.3 + 119 | 21.1 + 115 | 20.7 + 112 |
| CPU for one backlog at 3 MiB | 15 ms | 37 ms | 66 ms | 135 ms | 764 ms | 1,366 ms |

The first design (e8bb015) kept one limit of 512 KiB. An agent's code is a ninth of its text, so each code block had only 55 kB and
compressed 3.2 times instead of 4.2. Separate limits (d994ad2) save 7 MB on the way to ready and 21 MB in all. They cost a reader
of one message up to 3 MiB of decompression.

Level 19 would save 10 MB, which is 1.3 s of the storm at 2.2 GB/s, and cost every uploader 1.3 s before its acknowledgement and
before anyone can be ready. Level 9 stays.

## Redacted ranges under joining

A released range counts from the first delta of a run. It cannot be converted, because it may arrive before its target. Evaluating
it across chunks would need the text length of every earlier delta. Instead, a stored run is cut only where a run has ended, so the
save that a range names is always in one run, and new ranges stay inside one delta.

A faulty client can still name a range that overshoots its save. How much that erases then depends on how each holder has joined the
runs. Released clients never write one, and the write role can already redact any text.

## Message groups

A profile of one `mixed` replica had 9% of its CPU in decoding headers, and 6% more in ingesting them, because nine tenths of the runs
are messages. One header for each group of consecutive messages (f21aa31) cut the files parts from 30.2 to 27.7 MB. Its gain in CPU was
not measured apart from the engine's changes of the same time.

## The storm, step by step

One run each, p99 in seconds.

| Build | Raw egress, GB/s | Acknowledged | Ready | Rejoin | Change |
| --- | --- | --- | --- | --- | --- |
| f21aa31 | 1.95 | 4.3 | 37.7 | 37.7 | Joined runs; the benchmark did not ask for files first |
| 3c92674 | 1.95 | 4.3 | 14.8 | 38.2 | Files first |
| fb9f010 | 2.56 | 3.4 | 10.1 | 29.0 | Whole backlogs in one chunk, the furthest download first, transcripts held back |

Zeroing new pages is a quarter of a `typing` replica's CPU. One run with a 20 s purge delay in the allocator took 2.5 s of CPU instead of
3.9. That was a wrong lead: alternating runs gave 3.6 s with the delay and 3.4 without, and 3.7 without huge pages. The fast run had
followed a larger storm, so the host probably still backed the machines' memory.
