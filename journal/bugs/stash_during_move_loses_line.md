# A stash between the halves of a move loses a line
- Status: open
- Scripts: none
- Finder: the random workflow test
- Symptom: If a guest stashes and pops between the two saves of a move, the moved line stays only on that guest's own branch.
- Cause: The guest leaves the shared branch after the deletion and before the insertion. No fix has confirmed this.
- Fix: none yet.
- Test: `random_workflows::seeds_of_open_bugs_still_fail`, seed 900985.
