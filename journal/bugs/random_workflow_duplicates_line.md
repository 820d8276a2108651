# Random workflows duplicate a line or file
- Status: fixed
- Scripts: none
- Finder: the random workflow test
- Symptom: After a checkout was copied with pending edits, a line or a file existed twice.
- Cause: Four. Seed 900025: the copy's guessed base was the original's record of the edit, which followed a git change, so the copy received that change. Seed 901411: a move to a path that the thread already had was never paired, although no version explained the file. Seed 900306 (4 of 14 runs): a guessed base joined both records of one creation, and a delta at that version counted as a decision to keep both files. Seed 901054 (1 of 5 runs): a third insertion, ordered between the two copies, split their position.
- Fix: A guessed base has no git change that the disk lacks, and its duplicates are removed first. Both files that had a path are searched, and an unexplained file can be the target of a move. Only an ancestor of an insertion ends its position. Cost: a copy reads each file of the git changes that it has not seen, for each spool entry.
- Test: the last tests of `crates/cdg/tests/worktree/duplicates.rs`, one for each cause. Afterwards, seed 900306 passed 25 of 25 runs, and seed 901054 14 of 14.
