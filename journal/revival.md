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
