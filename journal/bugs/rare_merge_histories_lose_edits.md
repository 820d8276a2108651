# A few random histories still differ from the ledger
- Status: open
- Kind: data loss
- Known issue: After several merges among branches that recreate a file, start at an older commit, or make equal changes, a merge or a sync can still drop, revive or double a line, or undo a rename, without a conflict: in 5 of 200,000 dense random histories. In about 1 of 10,000 more, two users concurrently delete different copies of a doubled line, and a sync without a merge leaves no copy.
- Advice: Compare the result of such a merge with `cdg diff`; every version stays in the history
- Expected failure: `merge_fuzzer::the_known_rare_histories_keep_every_edit`
- Finder: the merge fuzzer
- Symptom: See [the measurements](../merge-doubts.md). `CDG_SEED=12016547 CDG_SEED_COUNT=1` prints one history.
- Cause: Read from the shrunk histories, not traced. 7293475: a conflict for a lost line joins an adjacent one. `join_regions` keeps only the latest sides, which do not show that line. 8264590: two users each delete another copy of a line, and only the three-way check compares deleted text, so a plain sync lists no conflict. The ledger's `DeleteRepetition` permits the same loss where the file has no namesake, as in 11000946. 11008534: a user's edit accepts a mode, which a later merge overrides. 12016547: a branch at an older commit merges a recreated file in which a user has deleted the line that git hides, and that deletion is lost. 12024844, 12059708: a merge selects one of two concurrent renames that a user had overruled. 12039043: an edit beside a conflict ends it while it has a line twice. 12153996: a checked sync applies the removal of a file to its recreation, which a merge had replaced by it.
- Fix: Partial. [Each earlier history passes](../merge-doubts.md), but each new range of seeds shows new kinds.
- Test: the expected failure, and `merge_fuzzer/regressions.txt` for the fixed histories
- Review: A model that wrote none of them reviewed [the changes of the ledger and of the reference model](../merge-doubts.md#review). It reverted one, so 8264590 is open again.
