# What a merge may conclude from its base

## Problem

[Revivals](revival.md) left 5 violations in 100,000 random histories. The guess was that the rest needed one file ID for a recreated file, and a base from recorded deltas.

## Options

| Option | Outcome |
| --- | --- |
| A recreated file takes the ID of the removed one | Rejected on paper. An unrelated new file would get the concurrent edits of the old one, and released histories keep two IDs. |
| Any file with several IDs, or a base with several tips, is a conflict | Rejected on paper. Each second merge of a worktree would conflict. |
| Run the fuzzer's ledger in the engine | Rejected on paper. It needs unique words and a file's whole history, at each version that is listed. |
| Related files share their evidence, and a base decides only what recorded deltas support | Chosen |

The guess was half right. Of the first 27 real violations that were read, 12 had a recreated file, and 10 came after a sync of concurrent decisions, where no base is involved.

## Invariants

| Invariant | What broke it | Seeds |
| --- | --- | --- |
| Files that merges have replaced by each other have one history | The deletions and git's writes of a replaced file were lost if the base showed both files | 5087227, 6128920, 8072572 |
| A base makes a line a deletion only if a user has seen that line | A user recreated a file without a line that only the other side had | 6157039 |
| Old text is no insertion | Git had deleted a line from the base. An edit of it then met no deletion, or no other edit. | 5063222, 6113700, 6243062, 9099967 |
| What git changed to start a branch is never merged | The base was absent, or was replaced by a version without that change | 6004163, 8071867, 8127247 |
| A git write undoes only its ancestors | Concurrent stashes were read as one sequence | 7209720 |
| Git returns only to an ancestor of its write | An emptied file equalled a concurrently created one before its first splice, so the base did not follow git | 10020408 |
| A merge turns no removal into deletions of lines, and revives no user's deletion | Both files stayed; the removed file stayed; a merge had carried out the removal | 6197559, 8259541, 9002571 |
| A file is replaced only by one that stays, and an undecided removal overrules nothing | | 6032184, 7061682 |
| A merge's path overrules no decision of the other side | Both sides had merged one rename differently; a user had accepted a path | 7108025, 7205705 |
| A conflict ends only by a user who has seen it | The edit lacked the record, the revived text, or a deletion that joined two regions; a clean check hid the pair; a merge deleted one copy; a merge removed the file | 6010287, 6069041, 6035749, 8012641, 8258798, 6292562, 9100304 |
| Equal deletions stand for each other only if they delete the same characters | One also deleted git's copy, which a third user had edited | 6294805 |
| Concurrent merges leave a copy, or a conflict | Each deleted another copy that git had restored; one revived the text that git concurrently replaced by a copy | 7041532, 9022052 |

## Changes of the ledger

All are model-labelled. The [review](#review) reverted the last one.

| Change | Seed | Reason |
| --- | --- | --- |
| Creating another file is no write of this file's mode or path | 5003500 | The ledger compared the number of all files |
| Replacing a file counts as its removal (`RemoveUnseen`) | 5012874 | One user deleted the line from the copy, and both removed the original |
| `AcceptCopies`: ending a conflict that shows a word twice accepts both copies, also as adjacent lines. Each concurrent deletion deletes one. | 5035942, 6055885 | The ledger had that rule only for equal lines |
| A deletion is not certain if git hides the word and a side of the conflict has it twice | 6035542 | The user deleted one of two insertions that no merge had united |
| A file's creation after a removal may keep its values | 6058708 | The only file left had the path that its user gave it |
| A word may vanish if the sides have it in different files at different paths, and users removed both | 6171683, 6239616 | Git does the same |
| Deleting one of two copies in a file is `DeleteRepetition` beside a second file too | 8264590 | The existing allowance, which a path collision had switched off |

## Results

Each range was new, and was run before the fixes that it led to. The fixes were not measured separately.

| Seeds from | Histories | Violations | Of those, errors of the ledger |
| --- | --- | --- | --- |
| 6,000,000, with the first three changes of the ledger | 300,000 | 18 | 5 |
| 7,000,000 | 300,000 | 6 | 0 |
| 8,000,000 | 300,000 | 8 | 1 |
| 9,000,000, with [shorter windows](merge-windows.md) | 180,000 | 4 | 0 or 1 |
| 10,000,000 | 100,000 | 1 | 0 |
| 12,000,000, the final engine, after the review | 200,000 | 5 | Not known |

The rate fell from 6 to about 2 in 100,000, and the target of none is missed: each range still shows new kinds. The engine before these changes also fails
the five seeds that were then [open](bugs/rare_merge_histories_lose_edits.md). Of the merges of clean sides, 26.5% conflict, against 26.4% before.

## Review

A model that wrote none of the changes switched each off alone, and read the shrunk history of its seed.

| Seed | Verdict |
| --- | --- |
| 5003500 | Accepted. Two users set the mode concurrently, and the result has the last value of one. |
| 5012874 | Accepted. The line's author replaced it in the copy, and both users removed the original. |
| 6055885 | Accepted. Two users inserted the line, and a user resolved the conflict with both copies. 5035942 passes without any of the seven changes. |
| 6035542 | Accepted. The line that returns is another user's own insertion, which the deleting user's branch did not show. |
| 6058708 | Accepted. Users removed all other files, and created this one at that path. |
| 6171683, 6239616 | Accepted. A user removed each of two files that never had one path, and had seen all its lines. |
| 8264590 | **Reverted.** Each of two users kept one copy of the line, and after a sync there is none and no conflict. |

The older allowance `DeleteRepetition` hides that loss too. Without it, 1 of 10,000 histories from 11,000,000 dropped such a line. It stays, because it would
otherwise outnumber all other violations, and the known issue states that rate.

The new rules of the reference model were reviewed by reading, and all are accepted. Each only lists a conflict that was not listed, or keeps one open: lost copies,
a correction that lacks the record or a deletion inside the region, equal deletions of different characters, and the shared edits of each check. None changes the expected text.

The first attempt at 9022052 counted an overruled revival as a merge's deletion of a copy. It fixed the shrunk history, but in the whole one a user deletes the other copy.
