# Postconditions of a merge

## Problem

[Fixes for single histories](merge-doubts.md) left 5 violations in 200,000 random histories. The ledger's allowance `DeleteRepetition` hid one more loss in about 10,000.
The aim was one invariant that covers the rest: a result that cannot be proved is a conflict.

## Options

| Option | Outcome |
| --- | --- |
| One check of each merge's result against the history | Built for paths, modes and the existence of a file, in `tree_postconditions.rs`. It depends on no base and on no planning rule. |
| The same for lines | Rejected on paper. Three of the nine known histories fail at a sync, which runs no merge, and listing a file's conflicts three times in each merge costs seconds after 1,000 forks. |
| Derive the lost line when conflicts are listed | Built, in `lost_lines.rs`. It replaces the allowance. |
| Let a checked merge treat all nearby equal lines as copies | Reverted. A test requires git's result if one user wrote both lines, and each side deleted another. Only unchecked edits have that rule. |
| Add the sides of a lost line to each conflict that touches it | Narrowed to joined regions. A merge's reply otherwise differed from the next listing. |

## Invariants

| Invariant | Seeds |
| --- | --- |
| A path or a mode is that of a user's latest write, and a value from a conflict stays in conflict | 11008534, 12024844, 25108447 |
| Accepting a path is a write of it | 12059708 |
| A merge neither overrules a user's removal, nor removes a file that a user has created since | 12153996, 20041719 |
| A file that returns without a base has its side's text, or a conflict | 25039806 |
| Two files that stand for one are a conflict | 21077057, 21135595 |
| Concurrent deletions of different copies of a line are a conflict, also without a merge | 8264590, 11000946, 20028040, 20042850, 24026216, 25075392 |
| A conflict keeps showing the text that it is about: when it is joined, when text is inserted at it, and when its lines are joined | 7293475, 21083956, 23040013, 23148783, 23187752 |
| A conflict ends only by a user who has seen all its text | 12039043, 22027174 |
| A deletion or a resolution in a recreated file applies to equal text | 12016547, 21005661 |
| An equal line that merges have added to both sides is one line | 24137682 |

## Results

The allowance `DeleteRepetition` is removed, and the ledger is otherwise unchanged. Each range was new, and was run before the fixes that it led to. The fixes were not measured separately.

| Seeds from | Histories | Violations | Still open |
| --- | --- | --- | --- |
| 20,000,000, before any change | 60,000 | 3 | 0 |
| 21,000,000 | 300,000 | 6 | 2 |
| 22,000,000 | 150,000 | 3 | 1 |
| 23,000,000 | 200,000 | 5 | 2 |
| 24,000,000 | 200,000 | 3 | 1 |
| 25,000,000 | 200,000 | 7 | 4 |
| 26,000,000, the final engine | 200,000 | 0 | 0 |
| 27,000,000, the final engine | 200,000 | 2 | 2 |

The final engine has 2 violations in 400,000. The ranges vary widely, so the rate is between that and about 2 in 100,000, and [the bug](bugs/rare_merge_histories_lose_edits.md) stays open.
Of the merges of clean sides, 26.7% conflict, against 26.6% before.

`cdg-bench git-merges` gives the same counts as before: no wrong file, and extra conflicts in 6 of git/git's 5,051 clean files, 0 of rust-lang/cargo's 521 and 0 of psf/requests' 413.

**What stands in the way.** A conflict of lines is derived from the latest edits at a position, and whether a user has decided it is inferred from later edits. Most remaining histories break
that inference. Ending a conflict only by a record of what its user saw would remove the inference, but needs a new operation from every writer. It was not built then; [a later design](merge-decisions.md) needs no operation.

The postconditions do not cover [`crossed_merge_revives_discarded_line`](bugs/crossed_merge_revives_discarded_line.md), which is a needless conflict and no missing one.

## Review

A model that wrote none of the above reviewed it, and diagnosed the twelve open seeds. Its own changes have no review.

**The reference model.** Each new rule only lists a conflict or keeps one open, and none changes a text. `model_lost_lines.rs` has its own data structures, but follows the engine's steps and
constants, so it finds errors of indexing and none of the rule. Only the ledger checks the rule independently. The data model lacked two of its conditions, and now has them.

**The binary.** In 13 races of two RPC clients, both agreed, and a replica of 0.3.1 had the same state hash. That release lists no lost line; its store lists it after the upgrade.
A resolution of a `rename` conflict can replace a concurrent rename or keep a concurrently removed file, but always with a new conflict. Eleven flows of a worktree with removed, restored or recreated files had no conflict.
The rule for lost lines has a cost: offline deletions of an equal logging line from two short functions conflict, where git has no conflict.

| Invariant | Seeds |
| --- | --- |
| A copy of a line stays a copy when another actor extends it | 25143473 |
| A check compares a deleted line whole, even if a concurrent insertion splits it | 27179300 |
| A resolution or a check settles two edits only while the third side's text that it saw is there | 23175300, 25039766, 27120348 |
| An insertion beside a region corrects nothing, so neither does its deletion | 25028396 |

| Suspected error of the ledger | Verdict |
| --- | --- |
| 21049041, 24016716 | Error. Removing one file counted as a write of another file's mode. |
| 25153543 | Error. Renaming one file replaced the path that a user had given another. |
| 23175300 | No error. No user accepted both copies, and git has a conflict there. |

The ledger's correction is one rule: a write replaces no value of another file that its writer left unchanged. With the tree's postconditions switched off, the corrected ledger
still reports the overridden path or mode of 11008534, 12024844 and 25108447.

| Seeds from | Histories | Violations |
| --- | --- | --- |
| 31,000,000, with a first form of the ledger's correction | 40,000 | 0 |
| 32,000,000 | 60,000 | 0 |
| 33,000,000 | 100,000 | 2, which the earlier engine has too |

The rate of 1 in 100,000 is no measurable gain. Of the merges of clean sides, 26.7% conflict, as before. Three of the twelve seeds and the two new ones [stay open](bugs/rare_merge_histories_lose_edits.md).

## First pages

CPU time in ms of the first process after a download, at 1x. Release builds without LTO ran alternately on an otherwise idle 32-core machine, with nine histories and two runs of
`cdg-bench forks` at once. "Before" is 314628cb. "After" is 36a958c6, which has other work too.

| Change | Cell | Before | After |
| --- | --- | --- | --- |
| A listing skips the files in which `clone` or `status` has found no overlap | `cdg conflicts`, `live-writers` | 633, 771, 724 | 17, 19, 17 |
| | `actor-churn` | 443, 435, 565 | 41, 40, 41 |
| | `wide-frontier` | 105, 67, 97 | 19, 18, 16 |
| Each line's latest edits are computed once, and one test skips a region that they supersede | The first page after 1,000 forks | 3,846, 3,170, 3,109 | 1,513, 1,601, 1,154 |
| | RPC `list_conflicts`, `live-writers` | 1,202, 1,023, 754 | 830, 672, 676 |
| | RPC `list_conflicts`, `actor-churn` | 450, 571, 567 | 483, 440, 426 |
| The search for lost lines reads deleted text, which is **slower** | RPC `list_conflicts`, `concurrent-deletions` | 339, 209, 204 | 325, 324, 304 |
| | `pulling` | 110, 106, 132 | 152, 145, 125 |
| A link omits a version of over 32 tips, which had made 444 MB of output | `export agent-trace`, `concurrent-deletions` | 5,499, 3,918, 4,801 | 63, 63, 59 |
| | `wide-frontier` | 1,068, 594, 402 | 88, 68, 61 |
| JSON is streamed, and messages and causes are looked up once | `export agent-trace`, `agent` | 2,514, 2,051, 2,260 | 1,307, 1,590, 1,585 |
| | `blame` of a file, `actor-churn` | 2,353, 1,215, 1,376 | 1,153, 979, 969 |
| | `blame` of a file, `live-writers`: **no gain** | 1,456, 822, 847 | 1,133, 1,170, 1,002 |

These still miss their targets. The shares are from single profiles on a loaded machine.

| Cell | After | Where the time goes |
| --- | --- | --- |
| The first page after 1,000 forks | 1,154 to 1,601 | Few conflicts are open, so the page scans all ten files. Nothing stores that a region has ended. |
| RPC `list_conflicts` of a file without conflicts | Up to 830 | Only a whole scan proves that. It runs twice, because the first finds which keystroke times it needs. |
| `cdg conflicts -n 10`, `mixed`; `concurrent-deletions` | 245 to 320; 290 to 408 | 59% decodes the transcripts of the sides' messages; the one conflict has 3,000 sides |
| `blame` of a file, and `export agent-trace` | Up to 1,170; 1,590 | They have no pages, and print 22 to 82 MB. One character takes at most 97, and 143 on `renames`. |
| `status`; `log -n 10`, on `renames` | 137 to 166; 182 to 206 | The scan and the tree of 20,000 files. Not changed. |
| The last 20 of 1,000 forks over the first 20 | 2.0x, 2.3x, 1.8x | Reading windows and applying splices among packed tombstones. Not changed. |
| A fork, its merge and its sync on the command line, wall time | 587, 506, 508; before 537, 524, 538 | Three processes. Recording the fork's ten files is 36% of the merge, and the three-way check 7%. Not changed. |
