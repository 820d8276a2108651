# Conflicts by line, and the three-way check

## Problem

A conflict needed two deletions of one character, or an insertion inside a deletion. So `2.4.0` changed to `3.0.0`
and to `2.4.1` merged silently to `3.0.1`, and an insertion that both sides made appeared twice. In the other direction, a
deletion that both sides made was a conflict.

## Options

| Option | Outcome |
| --- | --- |
| Write the three-way result as new text | Rejected on paper. Two replicas that do so insert it twice, and the text loses its message. |
| Only a derived rule on lines | Not enough: it cannot remove duplicates, and splices align differently from a line diff. It remains for edits that nobody checked. |
| Clear a clean merge with a resolution of the file | Rejected on paper. That also clears the conflicts that one side already had. |
| Delete duplicates, and record both versions with the conflicting regions | Chosen. The record overrides the derived rule only between those versions. |

`imara-diff` computes the line diffs, and a short function combines them, because the check needs regions
rather than text with markers.

## Real merges

`cdg-bench git-merges`, 300 merges each:

| Repository | Files | Clean in git | Wrong, without a conflict | Extra conflicts |
| --- | --- | --- | --- | --- |
| git/git | 5,628 | 5,051 | 0 | 6 |
| rust-lang/cargo | 522 | 521 | 0 | 0 |
| psf/requests | 495 | 413 | 0 | 0 |

The first version read and diffed four whole versions of each file. The second reads only the merged text, and derives
the others for the changed lines and 128 lines around them. Both give this table. The first was not timed.

## What failed

- With three copies of one insertion, two replicas deleted the third while knowing different other copies. Their deletions
  were concurrent and unequal in effect, so they conflicted. A deletion of duplicates that the other side also made now counts as no change.
- A region can have splices of only one side, because the line diff moved the other's change. The first version then named
  the last message of that side, which was unrelated. A sweep of the model test exposed that; the nearest edits are named now.
