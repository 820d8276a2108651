# Local store: payloads, locking and fsync

## Problem

One store serves two opposite loads. Up to 20 processes save keystrokes and wait for each fsync. In a
storm, each of 300 replicas also downloads 20 MB, which must not hold up those saves. The plan was plain
SQLite in WAL mode with `synchronous=FULL`.

## Options

`cdg-bench local-store --saves 250 --keystrokes 10000` on a shared 32-core VM, at a load average of 25
to 48. The variants ran in turn, three times each, and the cells give the lowest and highest of the
three. Each variant is a patch of a few lines to 68c22d5, so none has a commit of its own.

| Variant | 20 writers: p99 ms | Maximum ms | Saves/s | 20 MB download, ms | 20 such at once, ms | Slowest save during a download, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Plain SQLite | 233 to 433 | 1,536 to 1,637 | 941 to 1,158 | 152 to 166 | 1,054 to 1,180 | 38 to 58 |
| Pack file, two locks, late fsync | 23 to 46 | 45 to 108 | 2,045 to 3,265 | 37 to 48 | 232 to 305 | 6 to 13 |
| Without the pack file | 24 to 47 | 63 to 128 | 1,649 to 3,079 | 169 to 175 | 1,172 to 1,219 | 54 to 64 |
| With the fsync under the lock | 52 to 102 | 103 to 215 | 778 to 1,279 | 47 to 68 | 194 to 304 | 6 to 14 |
| Without the queue lock | 19 to 32 | 53 to 94 | 3,094 to 3,476 | 37 to 46 | 223 to 243 | 7 to 56 |
| With 1 KiB pages | 22 to 31 | 53 to 95 | 3,154 to 3,755 | 38 to 54 | 191 to 269 | 6 to 19 |

**Pack file: kept.** SQLite writes a payload to its log and again to the database, a page at a time and
under the write lock. Appending large commits to a plain file first is four times faster. Twenty
concurrent downloads reach 1.3 to 1.7 GB/s, on a disk that writes about 1.9 GB/s. The price is a second
fsync, so commits below 64 KiB stay in SQLite, and a second file for redaction to erase.

**A blocking file lock: kept.** SQLite's busy handler sleeps and polls, so a waiter can lose for more
than a second. With `flock` in front, the slowest save fell from 1.6 s to 0.1 or 0.2 s, with no gain in
throughput (the first row against the fourth).

**The fsync outside the lock: kept.** Writers commit with `synchronous=NORMAL`, unlock, and call
`fdatasync` on the log themselves. The fsyncs overlap, which about triples throughput. It also lets
`cdg rpc` cover pipelined requests with one fsync: 8,000 to 8,900 saves/s against 800 to 2,400.

**A queue lock: added in aae1c44, removed in 7c6f1c3.** A second lock made the next writer wait in front
of the write lock, so that the last holder could not take it again. The guess was that `flock` alone would
starve waiters. It gained nothing, because a writer spends its fsync outside the lock.

**1 KiB pages: kept.** A keystroke rewrites four pages. Pipelined saves rose from 8,890 to 15,037 and from
7,996 to 11,339 a second. In the other round, in which every figure was slow, they fell from 8,824 to 5,220.

## What SQLite does not give

- After one flipped bit in its log, SQLite drops all later commits without an error. A 16-byte file now
  records the number of saved runs after each fsync, and a shorter database refuses to open.
- `secure_delete` does not cover the pack file or the log. Erasure instead runs `VACUUM`, truncates the
  log and zeroes every unreferenced extent of the pack file. That includes the remains of a commit that
  crashed between its append and its transaction.

## Opening on a full disk

SQLite allocates a 32 KiB log index before the first read, so a full disk locked users out of their history.
`immutable=1` was rejected on paper because it ignores the log of a killed process, and
`locking_mode=EXCLUSIVE` because it shuts out other processes. With `readonly_shm=1`, SQLite builds the index
on the heap and still honors writers' locks. Each operation tries a writable connection first, so writes
resume without a restart. This was checked on a full 4 MiB tmpfs, after a clean exit and after a kill.
