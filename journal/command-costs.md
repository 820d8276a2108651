# Queries whose cost follows their answer

## Problem

Merge-back of 2,000 deltas had a p99 of 69 to 90 ms against a target of 15, and nobody had timed most commands on a large thread.
`cdg-bench commands` now times all of them. The cells that it found slow had one of two causes: a query read a whole file or a whole
history for a small answer, or it loaded chunks in an order that made the chunk cache useless.

## Changes

"Loaded" figures are single runs of CPU time at a load average of 30 to 140, and vary by 2x. "Idle" figures are three runs on an idle
32-core machine after all changes, so a loaded-to-idle pair overstates its gain by up to that factor. Threads have 20M deltas.

| Change | Before | After |
| --- | --- | --- |
| The three-way check reads 128 unchanged lines around the smaller side's changes. It derives the base and both sides from the fragments there, and selects no other version | Merge-back p99 69–90 ms, idle | 23, 25, 28 ms; p50 9 |
| A page of conflicts scans a growing prefix of a file. A region is final once a later one exists. `status` needs one conflict of each file, and stores that bit | A scan of most of the 10 MB file: 4.2 s, loaded | First page 125–145 ms in a new process |
| A conflict's sides are read in its own lines. The first version also took each difference that touched them, which for an old side is the whole file | `conflicts -n 10`: 22–27 s and 1.2 GiB, loaded | 1.1 s and 138 MiB |
| `clone` stores the conflicted files while they are in memory | First `status`: 952 ms against 213 for the second, loaded | 113–125 against 115–137 |
| A character's index in its splice is found near it, from the splice's length | Warm click at a tenth of the size: 14 ms, loaded | 1 ms |
| The viewer's timeline ranks entries for each actor, and sorts none | 172 ms at a tenth of the size, loaded | 134–195 ms |
| The state hash stores its sum of messages, and updates it | 5.3–5.7 s for each hash | 1.5 s for a later one |
| The index lists the actors that name another's messages, so `log` and `show` visit only their records | Not timed | `show` of a prompt: 227–280 ms |
| Checkouts, patches, exports and notifications read files together; blame loads authors and messages in chunk order | `clone`: 17.7 s, loaded | 5.6–6.0 s |

The narrower check gives the same results on `cdg-bench git-merges`: 0 wrong of 6,645 files, and 6 extra conflicts.

## Rejected

- Storing each file's digest for the state hash. `cdg verify` would then no longer read the snapshots that it checks.
- Computing all conflicts in the snapshot pass. It takes longer than the pass, and one edit discards a file's result.
- Updating stored comment positions from one version to the next. The position of a deleted anchor does not determine its character.

## What is still slow

| Cell | Time | Where it goes |
| --- | --- | --- |
| Merge-back, p99 | 23–28 ms | The profile is flat. Visiting fragments, mostly deleted ones, is 14%, and decompressing text pages 5% |
| `status`, `log -n 10` and `show` on `mixed` | 100–153 ms; `typing` 15–40 | 16,232 files: a start with the index takes 44 ms, and the rest is mostly the disk scan, the file tree and freeing them |
| `conflicts -n 10` on `mixed` | 1.1 s | The messages of 300 sides, each in a transcript block of up to 3 MB |
| First state hash on `mixed` | 5.3–5.7 s | zstd, and one BLAKE3 for each message |
| All comments of a much edited file | 0.7 s; at a tenth of the size, `agent`'s state hash 2.6 s, loaded | Each comment selects its version |
| `show` of a message behind thousands of live keystrokes | Over 8 s for 3,600, loaded | Each keystroke is a patch, which reads the file twice. This is quadratic |
| Details of a conflict with 3,000 sides | 3 s, loaded | Each side tests each deletion. This is quadratic |
| `export agent-trace` on `agent`; `redact --text` | Over 8 s at a tenth of the size, loaded | Not profiled |

## The storm through `cdg rpc`

A replica was ready after 15.5 s through RPC, against 11.5 s through the library. On one loaded machine, with two replicas and a node on three
cores, the times were 3.18 and 3.00 s, with 405 and 374 MiB. So most of the gap needs a slower core. There the first read lasts longer than the 2 s after
which snapshots are overdue, and the pass then encoded every merged file under the session's lock, before the next request. That cause comes from
reading the code, not from a profile. The 2 s now start again after that read, and files are saved one at a time between requests.
What remains is JSON: 145 MB that the server escapes and spools, and that the client parses on the same core, in about a second together.
