# An edit lands in another file with equal content
- Status: fixed
- Scripts: none
- Finder: a model that tried new inputs
- Symptom: Two directories with equal files are renamed. A concurrent edit of one file lands in the other directory, with no conflict.
- Cause: `match_renames` paired equal or equally similar files in the order of their paths.
- Fix: A pair needs evidence that no other pair has: the inode and birth time, which the file index now stores, unique content, a directory that moved as a whole, or more shared bytes than any rival. Other files are a removal and a creation, so a concurrent edit is a conflict.
- Test: `tests/worktree/renames.rs`, and the unit tests of `renames.rs`
