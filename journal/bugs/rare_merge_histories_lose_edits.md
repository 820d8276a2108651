# A few random histories still differ from the ledger
- Status: open
- Kind: data loss
- Known issue: After several merges among branches that recreate a file, start at an older commit, or stash equal changes, a merge or a sync can still drop or revive a line without a conflict. About 2 of 100,000 dense random histories differ from the expected result.
- Advice: Compare the result of such a merge with `cdg diff`; every version stays in the history
- Expected failure: `merge_fuzzer::the_known_rare_histories_keep_every_edit`
- Finder: the merge fuzzer
- Symptom: See [the measurements](../merge-doubts.md). `CDG_SEED=9022052 CDG_SEED_COUNT=1` prints one history.
- Cause: Read from the shrunk histories, not traced. 7293475: a conflict for a lost line joins an adjacent one, whose sides then do not show that line. 9022052: two concurrent merges each delete another of two copies that git has restored from equal, concurrent insertions. The copies have no common origin. 9099967: git has deleted a line from the base, so its deletion misses an edit of it in a recreated file; `find_doubts` compares parts of lines only for text that a merge has brought back. 9100304: a removal applies to an equal line that a merge had united with the removed one, which may be an error of the ledger. 10020408: a branch at an older commit merges a recreated file, and its merge back keeps the deletion by git; the cause is unknown.
- Fix: Partial. [Each earlier history passes](../merge-doubts.md), but each new range of seeds shows new kinds.
- Test: the expected failure, and `merge_fuzzer/regressions.txt` for the fixed histories
