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

## Commands that visit many versions or files

These are CPU times at 1x, two samples each, at a load average of 110 to 250. The builds were not alternated.

| Cell | Profile | Change | Before | After |
| --- | --- | --- | --- | --- |
| `show` behind 3,600 live keystrokes | Each patch read the file twice | Keep each file in a rope, apply the splices, and compare only the lines around them | Over 8 s | Still over 8 s |
| | Each diff decoded its packed blocks twice | A block is expanded after eight diffs | Over 8 s | 3.1–4.2 s |
| | Each diff computed every piece's visible range | It uses the stored lengths | 3.1–4.2 s | 2.6–3.5 s |
| A conflict with 3,000 sides | Each side tested each edit | Index the edits by actor, and visit only the actors that a side has beyond the base | 3.0–3.3 s | 0.13–0.43 s |
| `export git` on `agent` | 84% decoding chunks, again for each file | Read the files together | Over 8 s | 1.8–2.8 s |
| `export agent-trace` on `agent` | 66% decoding chunks, for authors | Load the authors of 1,024 files together | Over 8 s | 6.4–6.5 s, 842–991 MiB |
| | Copying JSON values | Typed records that share each conversation | 6.4–6.5 s | 3.6–4.0 s, 343–413 MiB |
| `export agent-trace`; `restore` on `live-writers` | Each chunk was decoded once for each of 50 writers | Load authors chunk by chunk, not actor by actor | 6.1–6.4 s; over 8 s | 0.7 s; 1.7 s |
| `redact --text` with 300,000 matches in one splice | Each match scanned all earlier ones | Take the earlier candidates out once for each change | Over 40 s | Under 3 s |
| `redact --text` on `agent` | 69% in diffs between forks | Load files together, visit forks in replay order, expand blocks | 155–172 s | 147–165 s |
| | Lists of deletions | Diffs use the stored lengths | 147–165 s | 102–114 s |
| `verify` on `agent`; first annotations on `mixed` | `verify`: 44% selecting the versions of comments | Select them in replay order, and hash the head twice, not three times | 15–18 s; 151 ms | 16–17 s; 134 ms |

Two guesses were wrong. The text search looked like the exports, with chunks decoded again for each file, but its time is in switching a file between the
versions of concurrent forks. And the order of comments made no difference above the noise. A search that reads each splice's surroundings without selecting
its version would avoid the switches; it was not built.

## The whole matrix

One run of `cdg-bench commands --nodes 1` without LTO, with all histories at once on separate cores of an idle 32-core machine. It was stopped after 300 s, and each
process had 10 to 40 s of CPU time. It measured 3,310 cells, and none gave a wrong answer. All 20 histories ran to their end at 1x, and 14 at 10x.
At 10x, `agent` was not started, `mixed` and `live-writers` reached no cell, `actor-churn` and `nested-forks` ran out of time, and `renames` ended when `clone` exceeded its limit.

| Over the CPU limit | Histories, at 10x unless stated |
| --- | --- |
| `redact --text` | `agent` and `live-writers` at 1x; `typing`, `keystroke`, `plain`, `pulling`, `nested`, `abandoned-forks`, `concurrent-deletions` |
| RPC `list_conflicts` | `nested-forks`, `wide-frontier` |
| The viewer's conflicts: no response, probably for that reason | `nested-forks`, `concurrent-deletions` |
| `export agent-trace` | `concurrent-deletions`, `wide-frontier` |
| `blame` of a file | `stale-keystroke` |

Four completed cells grew more than 25 times: `export agent-trace` on `append-at-one-position` (32 times, to 8.7 s), `resolve` on `nested` (31, 2.7 s), `clone` on
`wide-frontier` (30, 9.0 s) and `redact --text` on `criss-cross` (29, 12 s). The slowest completed cells at 1x were `verify` on `agent` (10.2 s), live delivery of
`live-writers` (9.9 s) and `redact --text` on `mixed` (9.2 s).

## The storm through `cdg rpc`

A replica was ready after 15.5 s through RPC, against 11.5 s through the library. On one loaded machine, with two replicas and a node on three
cores, the times were 3.18 and 3.00 s, with 405 and 374 MiB. So most of the gap needs a slower core. There the first read lasts longer than the 2 s after
which snapshots are overdue, and the pass then encoded every merged file under the session's lock, before the next request. That cause comes from
reading the code, not from a profile. The 2 s now start again after that read, and files are saved one at a time between requests.
What remains is JSON: 145 MB that the server escapes and spools, and that the client parses on the same core, in about a second together.

## Recording a long spool

`cdg blame` after 300 calls first records their 1,000 spool entries. Without a transcript, each call leaves a pending link in the recorder's state, and every
entry wrote all of them again: 24% of the samples were JSON, and 27% the store's seals that those bytes caused. Each link now has its own key.

| CPU time in s, 5,000 files; optimized debug builds, alternating, at a load over 100 | Runs |
| --- | --- |
| Before | 1.51, 1.64, 1.62 |
| After | 0.62, 0.56, 0.43 |

The target of 100 ms is missed. The rest is flat: 31% is one commit for each step, 22% the index of origins, with a transaction for each change, and 11% the
start of the command. One commit for many entries would need the store's help, because each step must save the state with its deltas.

A closing `Edit` hook makes 1,140 system calls, of which 7 are `fsync`: the event and its directory, the file and its two directories, and SQLite's log and its directory.
It also discovers the layout about ten times. Neither was changed, or timed on an idle machine.
