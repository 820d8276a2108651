# A few random histories still differ from the ledger
- Status: open
- Kind: data loss
- Known issue: After several merges among branches that recreate a file, start at an older commit, or make equal changes, a merge or a sync can still drop, revive or double a line without a conflict that shows it: in about 2 of 100,000 dense random histories.
- Advice: Compare the result of such a merge with `cdg diff`; every version stays in the history
- Expected failure: `merge_fuzzer::the_known_rare_histories_keep_every_edit`
- Finder: the merge fuzzer
- Symptom: See [the measurements](../merge-postconditions.md). `CDG_SEED=22005646 CDG_SEED_COUNT=1` prints one history.
- Cause: Read from the shrunk histories, not traced. None of the open ones drops a line. 21092961, 22005646: a user accepts a conflict with two copies of a line, and another concurrently deletes the only copy that it has; one stays. 23182486: a user accepts a conflict that lacks a line, which a concurrent merge revives. 23175300: both sides insert one line at different positions, and a deletion makes the two adjacent. 21049041: the only file has the mode with which a user recreated it. The last two look like errors of the ledger, which was not changed.
- Fix: Partial. [Each earlier history passes](../merge-postconditions.md), but each new range of seeds shows new kinds.
- Test: the expected failure, and `merge_fuzzer/regressions.txt` for the fixed histories
- Review: A model that wrote none of them reviewed [the changes of the ledger and of the reference model](../merge-doubts.md#review). It reverted one, so 8264590 is open again.
