# A few random histories still differ from the ledger
- Status: open
- Kind: data loss
- Known issue: After several merges among branches that recreate a file, start at an older commit, or make equal changes, a merge or a sync can still drop, revive or double a line without a conflict that shows it: in 2 of 400,000 dense random histories.
- Advice: Compare the result of such a merge with `cdg diff`; every version stays in the history
- Expected failure: `merge_fuzzer::the_known_rare_histories_keep_every_edit`
- Finder: the merge fuzzer
- Symptom: See [the measurements](../merge-postconditions.md). `CDG_SEED=22005646 CDG_SEED_COUNT=1` prints one history.
- Cause: Read from the shrunk histories, not traced. 25143473, 27179300: one copy of a doubled line was extended, so deleting both is not recognized, and a word is dropped; in the second, inside a conflict that does not show it. 25028396, 27120348: a stash or a deletion ends a conflict that has a line twice. 25039766: a deletion that is concurrent with a resolution changes a mixed line. 21092961, 22005646: a user accepts a conflict with two copies of a line, and another concurrently deletes the only copy that it has; one stays. 23182486: a user accepts a conflict that lacks a line, which a concurrent merge revives. The last four look like errors of the ledger, which was not changed: in 23175300, a deletion makes two permitted insertions adjacent, and in 21049041, 24016716 and 25153543, the remaining file has a mode or a path that a user gave it or accepted.
- Fix: Partial. [Each earlier history passes](../merge-postconditions.md), but each new range of seeds shows new kinds.
- Test: the expected failure, and `merge_fuzzer/regressions.txt` for the fixed histories
- Review: A model that wrote none of them reviewed [the changes of the ledger and of the reference model](../merge-doubts.md#review). It reverted one, so 8264590 is open again.
