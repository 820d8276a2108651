# The local store as an append-only log

## Problem

The SQLite store ([local-store.md](local-store.md)) lost returned saves in three ways, each caused by a
workaround for SQLite.

| Trigger | Cause |
| --- | --- |
| One failed fsync, then 20 good saves, then a restart: none remained | We fsynced SQLite's log from outside, and appended after pages that the kernel had dropped. |
| A process copied its own open store | Closing any descriptor of the database releases the process's POSIX locks. |
| One `SELECT` by another tool | That tool's checkpoint wrote pages without our VFS's checksums. |

Its one write lock also let a paused subagent stop every other process.

## Options

1. **Unmodified SQLite**, with `synchronous=FULL`. It removes the first and third cause, but keeps the POSIX
   locks and the write lock, and has no page checksums.
2. **A log with a lock that can be taken over.** Rejected on paper: the paused holder can resume between its
   check and its write, so the log must reject late writes anyway, and then the lock adds nothing.
3. **One log for each process.** Rejected on paper: it has no commit order in which to check names and merges.
4. **A log whose append is a compare-and-swap.** Chosen. A record carries a hash of the offset that its writer
   expected, and is garbage anywhere else.

All figures are from a shared 32-core VM at a load average near 100, where one fsync takes 2 to 4 ms. The
variants ran in turn, three times each, and a cell gives the lowest and highest.

The bare commit, with one thread for each handle. The program is in the commit "Compare the log store with
unmodified SQLite", and the next commit removes it. SQLite gets one table and no index, which favours it.

| | One writer, p99 ms | 20 writers, 6,000 saves: s | Slowest save, ms | 160 MB in 4 MB commits: slowest commit, ms | Open, ms |
| --- | --- | --- | --- | --- | --- |
| Log | 8.1 to 8.7 | 2 to 3 | 87 to 179 | 22 to 48 | 0.4 to 2.3 |
| Unmodified SQLite | 8.1 to 9.1 | 10 to 17 | 9,000 to 16,000 | 54 to 65 | 0.5 to 1.2 |

The whole product: `cdg-bench local-store --saves 400 --keystrokes 50000`.

| | One process, saves/s | 20 processes, saves/s | Their p99, ms | Pipelined saves/s | 20 MB download, ms | 20 at once, ms | Start, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Log | 241 to 310 | 1,801 to 2,027 | 42 to 50 | 7,873 to 10,165 | 32 to 34 | 174 to 222 | 8 to 13 |
| c05614e | 269 to 327 | 2,152 to 2,382 | 38 to 42 | 5,771 to 6,532 | 57 to 68 | 266 to 327 | 9 to 10 |

So 20 writers are about 15% slower than before. Two likely causes were not separated: each write now ingests
the commits that beat it before it commits, and an append makes every fsync also write the file's length.

## Decisions within the design

**A failed fsync is repaired by copying.** Poisoning the process is not enough, because it can die before it
tells anyone, and a descriptor that is opened later never sees the error. Writing the same pages again was
rejected, since it would rely on how each file system treats a block whose first write failed. So the commits
beyond the watermark are appended again, on new pages. It costs up to 4 KiB of log for each process that finds
unsynced commits.

**The next generation is a function of the fence.** The sealer does its slow work before the fence, and
anyone can finish the rest. The commit that crosses each 256 KiB does the sealing, so it needs no election.

**Readers need no position.** A document knows its delta count and each actor's length. The store scans its
chunks backward until it has found the missing count. That let sealing reorder runs, which joins the saves of
interleaved subagents.

**A write is built again only if it conflicts.** With any commit as a conflict, a merge would never finish
beside a streaming agent. A write that still loses twice takes a lease for which the others wait.

**Blobs and request results are in sorted tables,** because their number has no bound and opening must not
read them. Everything else is in the first record of the log, which is 0.7 MB after a `mixed` storm.

## What went wrong

The simulation (`store::simulation`) passed its first 2,000 seeds, and found these in larger sweeps. Each
but the last two needs a failed write, most of them with its pages evicted.

| Fault | Fix |
| --- | --- |
| Garbage collection removed the file of a commit that it could not see, and a copy then revived that commit. | It commits a barrier first. |
| A commit shared a failed page with an ignored record. | Any bytes after the last commit count as unverified. |
| Two processes had different commits with one number, and one accepted the other's successor. | Records carry a chain hash. Numbers alone had seemed enough. |
| Padding completed a torn record whose terminator was a zero. | The terminator is neither zero nor a possible tag byte. |
| A paused sealer followed its lost fence into another process's next generation. | It reads the old file once more. |
| A paused writer wrote redacted text after the erasure had ended. | A file is created before the redaction count is checked, and its name holds that count. |
| An erasure skipped a garbage file that another collector had locked, and the power then failed. | Collectors take shared locks. |

The simulation missed a livelock that the benchmark showed: one save among 20 writers took 22 s, and another
428 s. The first guess was that waiters on the write lease formed a convoy; making them passive did not help.
A record that loses still grows the file, so it makes every writer in flight lose too. Writers now check the
length just before they append, and back off after a collision. Before that, 3 of 7 runs stalled; after it,
none of 25, with a slowest save of 126 ms.
