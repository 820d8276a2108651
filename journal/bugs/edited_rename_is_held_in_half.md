# The removal of a renamed and edited file is held, and its creation is shared
- Status: open
- Kind: other
- Known issue: If you rename an uncommitted or received file, and before a scan an editor replaces it by one that shares less than half of its text, the removal of the old path is held and the new file is shared. The other directories have both files until the hold is accepted
- Advice: Run `cdg resolve OLD_PATH`
- Scripts: `edited_rename_is_held_in_half`
- Finder: the random workflow test, seed 17086, which shrinks to `17086:11@80,23@159,29@189,38@225,40@234`
- Symptom: A file of one line was renamed, and saved by a rename with a second, longer line. A teammate had the first line at both paths, and a hold was listed.
- Cause: Neither the inode nor git's threshold of 50% pairs the files, so they are a removal and a creation. The gate then decides each alone, as for [a move of lines](move_between_files_is_held_in_half.md).
- Fix: None yet. It needs that bug's fix: one hold for both halves of a move. Another threshold would only move the boundary.
- Test: the scenario, an expected failure. Seed 17086 still fails.
