# A line that one copy of a checkout inserts into an unsynced function moves below it
- Status: open
- Kind: wrong answers
- Known issue: If a checkout is copied with an unscanned new function, and the copy inserts a line into it before its first scan, that line can move below the function
- Advice: Sync before copying
- Scripts: `copy_moves_line_of_pending_function`
- Cause: The copy and its original both record the function, and their diffs place its repeated lines differently. Pairing those by position keeps the wrong lines.
- Fix: Partial. A copy holds an unscanned change whose file it has not written since, so edits in the original are right. A file that the copy has edited gives no evidence that it had a pending change. Holding every such file would hold the first edits of every copy. Deleting the shorter of the two recordings was rejected without a prototype: two directories that have seen different later edits could each delete the other's recording.
- Test: `tests/scenarios/worktree/copy_moves_line_of_pending_function.py`; `copy` is an expected failure
