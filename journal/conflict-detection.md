# Defining and finding conflicts

Timings are from a shared 32-core machine at load averages of 5 to 300. Compare them only within a row.

## Problem

Merges always converge, so a garbled result (`n=23`) is silent unless something reports it. Reports
must be equal on every replica and must disappear when someone fixes the text. `merge_branch`
returns them, so they are on the merge-back path, whose target is 25 ms.

## What a region is

| Option | Outcome |
| --- | --- |
| Ranges of weave positions, grown over adjacent tombstones | Rejected on paper. One old concurrent rewrite makes the whole file one region, and then any edit clears any later conflict. |
| Any descendant edit in the file clears a conflict | Rejected on paper. An agent's next unrelated edit would hide it. |
| Intervals of visible offsets, where a tombstone is a point | Chosen. Old deletions shrink to points, "an edit touches it" is an interval test, and only visible text is compared with a deletion. |

Fugue puts a replacement before its tombstones, so the deletions alone give `n=23` a region of length
0. A second step extends each region to the left over the deletions' descendants.

A character-by-character model checks the result. The first 20,000 random histories compared 42,580
overlaps and 215,000 file-tree conflicts with no difference. The same test found two bugs elsewhere:
a diff reported a file as removed when its path collision ended, and `list_changes` mixed in an
alias that the version did not contain.

## What a merge reports

The test is a one-character conflict in the deep thread's largest file (800 KB of text), through
`cdg rpc`.

| Design | `merge_branch` | Result |
| --- | --- | --- |
| All conflicts of the files that both sides changed (36ce870) | 72 to 76 ms | Wrong in practice: 100 older conflicts filled the limit. |
| The same scan, without conflicts that the target had (b222b76) | medians 52, 52, 54 ms; worst 104 | Right, but visiting the file's fragments alone was 35% of the time. |
| Scan only around the source's edits (1b5a053) | medians 4.6, 3.9, 6.7 ms; worst 12 | Chosen. |

The first guess was that limiting the scan to shared files would be enough. It is not, because
traffic is uneven: the file that both sides change is usually the largest. It was also quadratic over
a thread's life: 10,000 forks and merges took 22.2 s, and now take 0.31 s.

The window must not depend on B-tree leaves, which differ between replicas. It extends to a visible
character that every delta exclusive to either side had already seen. None of their deletions can span
such a character, so any larger window gives the same answer. A test compares it with the full scan,
and caught an offset bug in the first version.

When sibling forks have deleted all of the shared text, no character bounds the window, and each merge scans
the whole file. Over half of that time was binary searches for the text inside each old deletion, in hash order.
Now a deletion of the target is skipped unless the source has text inside it, and the rest are searched in
text order. With 90 forks of 1,000 scattered splices in one 10 KB file, the last 30 merges took 1.6 s instead
of 7.0 s. The scan itself remains linear in the file's history.

## Directory collisions

Finding a directory's side by one scan of the tree for each collision took 3.2 s for 10,000
collisions. One pass for all of them takes 0.08 s.

## Later

[Line conflicts](line-conflicts.md) replaced the character rule and the windowed scan described here.
