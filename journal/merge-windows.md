# The windows of the three-way check

## Problem

The cost of a merge grew with the history of its files. `cdg-bench forks` took 22 ms of CPU time for each of the first merges and 137 ms for the 200th. With equal changes,
the 40th took 217 ms. One splice took 65M instructions after 10 forks of one base, and 1,100M after 80.

## Causes and changes

| Cause | Change |
| --- | --- |
| A window had 128 lines on each side, so 10 changes covered a file of 2,000 lines | It ends after 3 unchanged lines that are unique nearby. A line diff cannot slide a change across those. |
| Each pass visited every tombstone | The weave skips the pieces whose deletions the base has, by one array lookup each |
| Without common line breaks, a window was the whole file | It stops once both sides have changed the lines and differ. Only visible text is then read, to find the line's ends. |
| One deleted duplicate sent each concurrent merge through the check of the whole file | Only if the other side has had the deleted text |
| Each test for a merge's write scanned all records of the file | The index has each check's range of deltas |
| Ten files of 200,000 splices exceeded the cache. Each was evicted without a snapshot, and its next load unpacked it again. | An edited file that has grown is packed and stays |
| Listing compared each pair of simultaneous keystrokes on a line | One test covers all of them |
| Listing compared each old conflict with all the edited lines around it | The first line decides, unless it is equal |

The search for a line of which each side has deleted another copy keeps its distance of 8,192 characters. It runs only if the smaller side has deleted a line break.

## Rejected

- Recording a region that ends within a line, and widening it when it is listed. Taking one side of a cut region gives a text that no side has.
- Skipping a change without reading text if the other side has no edit nearby. Only the text shows whether two edits are in one line.
- Naming a conflict's sides in one pass, which was the first plan. With short windows, naming them is 7% of a merge.
