# A few random histories still differ from the ledger
- Status: open
- Kind: data loss
- Known issue: After repeated crossed merges, a merge can be wrong without listing a conflict. If users have removed a file and created it again, or renamed it concurrently, it can drop or restore a removed file's line, or choose a path or a mode. If a line was inserted twice and git has hidden one copy, that copy can return. This happened in 3 of 500,000 new dense random histories.
- Advice: Compare the result of such a merge with `cdg diff`; every version stays in the history
- Expected failure: `merge_fuzzer::the_remaining_rare_histories_keep_every_edit`
- Finder: the merge fuzzer
- Symptom: See [the measurements](../merge-decisions.md#results). `CDG_SEED=40076883 CDG_SEED_COUNT=1` prints one history.
- Cause: Read from the shrunk histories, not traced. 40076883: a user removes a recreated file in a branch from which git has hidden one line, and that line does not return. 50002829 and 50143956: a merge revives the copy of a line that git has hidden, and the next merge takes it for an insertion, beside a deletion of the other copy or beside that copy in a recreated file. 50336281: a user keeps a recreated file, which has a line that another replica has concurrently deleted from its own files. 35944590400528: a merge removes a file whose `edit_remove` conflict the target lists; users had removed equal text, but not the target's own insertion of one line. 109263972086771: the result has the path of both users' last renames, and the ledger expects the one that two merges agreed on. 130111763281740: a user's edit on another branch ends an `edit_remove` conflict, and that branch's mode replaces a `chmod`.
- Fix: Partial. [A decision now covers only what its user saw](../merge-decisions.md), which fixes the five histories that were known before, and all known losses of a line within a file.
- Test: the expected failure; `the_known_rare_histories_keep_every_edit` and `merge_fuzzer/regressions.txt` for the fixed histories
- Review: A model that wrote none of them reviewed [the changes of the ledger and of the reference model](../merge-doubts.md#review). Another reviewed [the postconditions](../merge-postconditions.md#review). The rules for decisions have no review.
