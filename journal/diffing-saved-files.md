# Turning a saved file into splices

## Problem

An editor gives the new file, not the edit. The diff decides provenance and how concurrent edits merge. It also runs before every
command, so one slow file blocks the directory.

## Granularity

A character diff keeps the letters that two identifiers share, and merging two such edits gives a third identifier. A line diff gives
a whole line to a formatter. The recorder diffs lines (histogram), and then the tokens of each changed block (Myers). Whitespace takes
no part in the token alignment, because spaces would match in preference to words.

## Worst case

The first version passed whole inputs to `imara-diff`, on the wrong assumption that its heuristics bound the cost. Inputs of more than
4,096 items are now cut at runs that are unique on both sides, and what has no such run is cut into windows of 512 items.

Seconds for `cdg status` to record the change; one run each, on a shared 32-core VM with a load average of 45 to 70.

| Change | Whole input | Segments | Segments, 10 times the size |
| --- | --- | --- | --- |
| Every second of 50,000 lines edited | 7.57 | 0.12 | 1.37 |
| 50,000 distinct lines regenerated | 1.91 (over 30 at 10 times the size) | 0.21 | 1.04 |
| 50,000 lines of 100 values regenerated | 1.89 | 0.08 | 0.58 |
| One line of 50,000 numbers regenerated | 0.68 | 0.30 | 0.88 |

The cost: removing the spaces from a 5 MB line, which Myers handles well, went from 0.21-0.25 s to 0.60-0.66 s (idle machine, three
alternating runs). A windowed diff can also be longer than the minimal one.
