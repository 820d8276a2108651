# A stash between the halves of a move loses a line
- Status: open
- Scripts: none
- Finder: the random workflow test
- Symptom: If a guest stashes and pops between the two saves of a move, the moved line stays only on that guest's own branch.
- Cause: In seed 900985 the stash and the pop precede the move, and rewrite an unscanned edit of the destination file, which is then recorded as git's change. A hook runs while that file is half written, so the deletion from the other file is recorded first, on the shared branch. The next scan finds git's change, and the guest leaves the branch before it records the insertion. No fix has confirmed this.
- Fix: none yet.
- Test: `random_workflows::seeds_of_open_bugs_still_fail`, seed 900985.
