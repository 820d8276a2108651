# A few random histories still differ from the ledger
- Status: open
- Kind: data loss
- Known issue: After concurrent merges and resolutions of one conflict, a merge or a sync can be wrong without listing a conflict. If a line was inserted or restored twice, both copies can be dropped, or one can stay although a user deleted or discarded it. A resolution's file mode can replace a concurrent `chmod`. This happened in 2 of 200,000 new dense random histories, and five such histories are known.
- Advice: Compare the result of such a merge with `cdg diff`; every version stays in the history
- Expected failure: `merge_fuzzer::the_known_rare_histories_keep_every_edit`
- Finder: the merge fuzzer
- Symptom: See [the measurements](../merge-postconditions.md#review). `CDG_SEED=33072716 CDG_SEED_COUNT=1` prints one history.
- Cause: Read from the shrunk histories, not traced. 33072716 drops a line: the target already lists the loss of both copies, and the merge's clean check ends that conflict. 21092961: a user replaces git's copy of a line that was inserted twice, and the conflict stops showing the other copy, which stays. 22005646: a user accepts a conflict beside a second copy of a line, and another concurrently deletes the only copy that it has; one stays. 23182486: a user accepts a conflict that lacks a line, which a concurrent merge revives. 33069105: a resolution accepts a mode, and a concurrent `chmod` that repeats the base's mode loses.
- Fix: Partial. [All other known histories pass](../merge-postconditions.md), but new ranges of seeds still show new kinds.
- Test: the expected failure, and `merge_fuzzer/regressions.txt` for the fixed histories
- Review: A model that wrote none of them reviewed [the changes of the ledger and of the reference model](../merge-doubts.md#review). Another reviewed [the postconditions](../merge-postconditions.md#review): of four suspected errors of the ledger, three were errors and 23175300 was the engine's. Its own changes have no review.
