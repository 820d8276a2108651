# A few random histories still differ from the ledger
- Status: open
- Kind: data loss
- Known issue: After several merges among branches that also remove and recreate a file, or make equal changes and then edit them, a merge can still drop or revive a line, or override a path, without a conflict. About 4 of 100,000 dense random histories differ from the expected result.
- Advice: Compare the result of such a merge with `cdg diff`; every version stays in the history
- Expected failure: `merge_fuzzer::the_known_rare_histories_keep_every_edit`
- Finder: the merge fuzzer
- Symptom: See [the measurements](../revival.md). `CDG_SEED=5063222 CDG_SEED_COUNT=1` prints one history.
- Cause: Read from the shrunk histories, not traced. 5063222: git's deletion on a third branch moves the base, so a user's deletion in a recreated file misses the other side's edited line. 5087227: a user's removal of one of two files is lost when the other side's merge has renamed its file to that path. 5035942: a user accepts two copies of a word, and a concurrent deletion deletes one. 5012874: two users each delete or remove another copy, without a checked merge. 5003500 has no merge; the ledger takes the creation of another file for a write of the mode. The last three may be errors of the ledger.
- Fix: Partial. Merges [revive characters](../revival.md), and each earlier history passes. Still needed: one identity for a recreated file and its lines, and a base from recorded deltas for the change that starts a branch.
- Test: the expected failure, and `merge_fuzzer/regressions.txt` for the fixed histories
