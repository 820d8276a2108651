# Reviving characters

## Problem

A merge must sometimes undo a deletion: git returned a worktree to an older commit, and that is no work of its branch. No operation undeleted, so
the merge inserted a copy. A concurrent deletion missed the copy, two concurrent merges doubled it, and comments had to be moved to it.
[Recording and checking those copies](merge-writes.md) left 20 violations in 100,000 random histories.

## The operation

`Revive` names deleted characters at its parents, and cancels those of their deletions that are its ancestors. It needs format 4.

| Option | Outcome |
| --- | --- |
| Cancel whole deltas | Rejected on paper. One splice of git deletes many lines, of which a user may have deleted some. |
| A revival wins against concurrent deletions | Rejected. A merge would undo a deletion that it has not seen. |
| A second list of stamps in each piece | Rejected on paper. Pieces have 32 bytes, and blocks, summaries and bulk merges would all change. |
| Derived stretches | Chosen |

The engine sees a version as one count for each stretch of deltas. A revival moves each deletion that it cancels to a new stretch, whose count is
that of the old one, or 0 in a version with the revival. Pieces, blocks, summaries and bulk merges stay as they are, and so do the snapshots of
files without a revival. Such files pay one test for each change of version and for each fragment.

The first attempt kept the ends of revived ranges in memory, to cut the shared lists of later deletions there. The model found that a stored block
outlives that set, at seed 1436 of 4,000. The block writer now finds the cuts from the pieces.

## Cost without revivals

Instructions in `cdg_text`, counted by cachegrind in the dev profile, one run each. Times were not compared.

| Workload | Before | After |
| --- | --- | --- |
| `cdg-bench replay C1` | 365.7M | 363.3M |
| `cdg-bench replay A1` | 104.8M | 103.6M |
| `cdg-bench merge --scale 0.02` | 63.4M | 63.0M |

A revival merges the file's queued runs first, so thousands of them would divide a bulk merge. That was not measured.

## What a merge writes

A repair names lines of the sides. Each line has up to three candidates in the weave: the union's equal line and each side's. The longest chain of
candidates in the weave's order is shown, by deletions and revivals. Only the other lines are copied.

Copies could not be deleted. If git has brought a function into one side, that side has other characters than its author. When each side then
edits another line of it, the weave may have the edited last line before the edited first one, and no choice of visible characters gives the merged
text. The same holds for two files at one path. Without a copy both would be conflicts, although git merges them.

The base rules could not be deleted either. After a stash, a pull or a cherry-pick, no recorded version has the content that git wrote. Two of them
were narrowed: the change that starts a branch never counts as a merge by git, and a mode counts as brought only if a write set it.

## The other violations

Revival alone would have removed at most 4 of the 20 violations, by reading. The rest broke these invariants:

| Invariant | What broke it |
| --- | --- |
| A merge does not turn a user's removal of a file into deletions of its lines | It kept the removed file, and a later merge took its deletions for a user's |
| A conflict ends only by a user who has seen it | A merge's deletion hid the tips; a deletion brought an old edit beside the region; a resolution preceded the record, or lacked the merge's added text |
| Accepting a conflict deletes nothing | A doubtful line was only in the description. So was a line of which two merges had each deleted a copy. |
| Two users who each remove a duplicate mean to keep one | The rule compared lines of the diff instead of characters, and did not exist for files |
| A merge adds no line that a user has deleted | Counts allowed it for a repeated line |
| A register has a value that a user wrote last | A base with several tips lacks the writes of their merges |

Each range of seeds was new, and was run before the fixes that it led to. The fixes were not measured separately.

| Seeds from | Histories | Violations | Of those, errors of the ledger |
| --- | --- | --- | --- |
| 2,000,000, without revivals | 100,000 | 20 | 1 |
| 3,000,000 | 60,000 | 13, of which 5 came from these changes | 4 |
| 3,060,000 | 50,000 | 4 | 0 |
| 3,110,000 | 60,000 | 6 | 1 |
| 3,170,000 | 60,000 | 1 | 0 |
| 3,230,000 | 150,000 | 4 | 0 |
| 3,400,000 | 100,000 | 5 | 1 |
| 4,000,000 | 100,000 | 3 | 1 |
| 5,000,000, the final engine | 100,000 | 5 | 1 to 3 |

The target of no violation was missed; [later work](merge-doubts.md) continues it. The rate stopped falling at about 4 in 100,000:
each range shows new kinds, most of them with a recreated file. Of the merges of clean sides, 26.4% conflict, against 26.1% before.

`cdg-bench git-merges` gave the same counts as before, with the engine that ran the seeds from 3,400,000: no wrong file, and extra conflicts in 6 of
git/git's 5,051 clean files, 0 of rust-lang/cargo's 521 and 0 of psf/requests' 413.

## What failed

- Recording each open conflict again whenever git or a merge had written near it. The new record's sides replaced the old ones, and hid their text.
- Keeping two crossed merges as sides of their conflict, so that its description shows the lost line. A side includes what both merged versions have.
- Counting a revival as evidence that both sides have had a line, even where git had deleted it again. That dropped the line.
- Counting all text of a removed file as deleted lines. An edit of one of them in the other side became a conflict.
- Applying a user's deletion to all text that git had written with that origin. A pulled commit that equals an undone edit became a conflict.

## Review of the last allowances

A model that wrote none of them switched each off alone. Only its own seed then failed among the pinned ones, and the model read the shrunk history.

| Allowance | Seed | Verdict |
| --- | --- | --- |
| `KeepRepetition` | 3491559 | An error of the ledger. A user ended a conflict and kept both copies, and a later merge keeps them. |
| `has_repetition_in_conflict` | 4047221 | Accepted. Two users inserted the line, and a user edited the conflict that showed both copies. Nothing is lost. That edit only split the conflict, and a received deletion ended the part with a copy, so nobody chose explicitly to keep both. |
| A merge's value in conflict is no user's write | 4076531 | An error of the ledger. The last rename of each side's user gave the path that the merge chose. |
