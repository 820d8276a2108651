# Flipped bits in a client store

## Problem

One fault run read wrong text, with no error, from a store with a flipped bit in `store.db` ([audit](audit.md), finding 9).
That store was deleted, and 63,000 flips in synthetic stores did not reproduce it. Values had checksums. Keys, cell
counts, page pointers, indexes and several columns had none.

## Finding the cause

A campaign flipped one bit in every byte of the database of a store that the fault harness had left. After each flip it
read, edited, redacted, synced, reopened and read again ([method](../docs/internals/fault-testing.md#bit-flips)).

| First wrong answer, in 68,608 flips | Before `dc53f7e` | With the position check of `dc53f7e` |
| --- | --- | --- |
| File text | 16 | 0 |
| The runs to upload | 64 | 63 |
| A delta's uploader | 48 | 48 |
| The thread name or the delta counts | 39 | 39 |
| The list of metadata, which holds the sync cursor | 3 | 3 |

All 16 wrong texts came from a flip in a chunk's rowid, which is its position. So `dc53f7e` very probably fixed that run's
cause, but it fixed only a tenth of the wrong answers.

## Options

| Option | Outcome |
| --- | --- |
| A checksum in each row that covers its key | Rejected by reasoning: it cannot show a row that a damaged index or cell count hides. |
| `PRAGMA integrity_check` at each open | Rejected by reasoning: it reads the whole file, and checks no values. |
| SQLite's own checksum VFS | It is not part of the bundled source. |
| Our own VFS, with a CRC-32 in each page | Chosen. It replaced the checksums of actor and metadata rows, and the position check. |

Listing the bytes that influence an answer showed four more cases. Each has a test.

| Case | Fix |
| --- | --- |
| SQLite verifies a log frame only at recovery. A checkpoint would give a later flip a valid page checksum. | The VFS verifies the frame at each read. |
| A process dies after a checkpoint, and its log is then damaged. The surviving frames put old pages over new ones, all with valid checksums. | Each commit increments a number in the header. The database file's number may not exceed the log's. |
| A damaged log drops a saved commit that added no run, such as a working directory's state. | `saved` holds the commit number. |
| The capture database and its spool files had no checksums, so a flip became recorded text. | The same VFS, and a CRC-32 in each spool file's name. |

## Result

Two new stores from the harness, one of them left by a running process, gave no wrong answer and no panic:

| File | Flips | Gave an error | Harmless |
| --- | --- | --- | --- |
| `store.db`, one bit of every byte | 150,528 | 142,343 | 8,185 |
| `store.db-wal`, one bit of every byte | 16,800 | 16,800 | 0 |
| `pack`, sampled | 4,004 | 4,004 | 0 |
| `snapshots/index`, sampled | 4,012 | 0 | 4,012 |
| `store.db-shm`, sampled | 2,001 | 0 | 2,001 |
| `saved`, every bit | 512 | 0 | 512 |

The other seven bits of each byte were not tried; CRC-32 detects every single flipped bit. The harness's stores have no
blobs, and their files are too small for snapshots. The generated store that `cargo test` samples has both.

## Cost

`cdg-bench local-store --writers 2 --saves 3000 --keystrokes 100000` ran alternately on `a0e33ec` and its parent. The stores
were on tmpfs, so no fsync hides the cost. The machine was busy, and the three runs of each build differ accordingly.

| Median | Before | After |
| --- | --- | --- |
| Start a process on a store of 100,000 runs | 11.9, 8.7, 7.7 ms | 10.2, 7.7, 8.7 ms |
| Save a keystroke | 73, 56, 48 us | 74, 64, 70 us |

Opening shows no difference. A save costs about 10 us more; it now also writes the page with the commit number.
