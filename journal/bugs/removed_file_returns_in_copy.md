# A file that a checkout and its copy removed can return without a conflict
- Status: open
- Kind: wrong answers
- Known issue: If a checkout is copied with an unrecorded edit and removal of a file, and a teammate edits that file concurrently, the file returns without the usual conflict
- Advice: Run `cdg status` before copying a checkout
- Expected failure: `reductions::a_removed_file_stays_removed_in_a_copy`
- Scripts: none
- Finder: the random workflow test, seed 11151
- Cause: Read from the code, not confirmed. The teammate's edit revives the file, with both recordings of the edit. The recorder deletes one, which is an ordinary change of the file, and so clears its `edit_remove` conflict.
- Fix: None yet. The recorder's deletions of duplicates should count as a merge's writes, which clear no conflict.
- Test: the seed's minimal history, an expected failure
