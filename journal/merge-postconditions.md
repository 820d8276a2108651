# Postconditions of a merge

## Problem

[Fixes for single histories](merge-doubts.md) left 5 violations in 200,000 random histories. The ledger's allowance `DeleteRepetition` hid one more loss in about 10,000.
The aim was one invariant that covers the rest: a result that cannot be proved is a conflict.

## Options

| Option | Outcome |
| --- | --- |
| One check of each merge's result against the history | Built for paths, modes and the existence of a file, in `tree_postconditions.rs`. It depends on no base and on no planning rule. |
| The same for lines | Rejected on paper. Five of the nine known histories fail at a sync, which runs no merge, and listing a file's conflicts three times in each merge costs seconds after 1,000 forks. |
| Derive the lost line when conflicts are listed | Built, in `lost_lines.rs`. It replaces the allowance. |
| Let a checked merge treat all nearby equal lines as copies | Reverted. A test requires git's result if one user wrote both lines, and each side deleted another. Only unchecked edits have that rule. |
| Add the sides of a lost line to each conflict that touches it | Narrowed to joined regions. A merge's reply otherwise differed from the next listing. |

## Invariants

| Invariant | Seeds |
| --- | --- |
| A path or a mode is that of a user's latest write, and a value from a conflict stays in conflict | 11008534, 12024844 |
| Accepting a path is a write of it | 12059708 |
| A merge neither overrules a user's removal, nor removes a file that a user has created since | 12153996, 20041719 |
| Two files that stand for one are a conflict | 21077057, 21135595 |
| Concurrent deletions of different copies of a line are a conflict, also without a merge | 8264590, 11000946, 20028040, 20042850 |
| A conflict keeps showing the text that it is about: when it is joined, when text is inserted at it, and when its lines are joined | 7293475, 21083956, 23040013, 23148783, 23187752 |
| A conflict ends only by a user who has seen all its text | 12039043, 22027174 |
| A deletion or a resolution in a recreated file applies to equal text | 12016547, 21005661 |

## Results

They follow with the final engine.
