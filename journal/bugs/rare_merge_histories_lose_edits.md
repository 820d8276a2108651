# A few random histories still differ from the ledger
- Status: open
- Kind: data loss
- Known issue: After several merges among branches that also remove and recreate a file, or in which git deletes lines, a merge can still drop, revive or double a line or a mode without a conflict. This happens in about 2 of 10,000 dense random histories.
- Advice: Compare the result of such a merge with `cdg diff`; every version stays in the history
- Expected failure: `merge_fuzzer::the_known_rare_histories_keep_every_edit`
- Finder: the merge fuzzer
- Symptom: See [the measurements](../merge-writes.md). `CDG_SEED=1083029 CDG_SEED_COUNT=1` prints one history.
- Cause: Several, of which only some were traced. Where git writes exactly a state that the other side once had, the base takes that for a shared commit. A recreated file has no origins, so a deletion does not reach its copies. Two users who each remove another of two files leave neither. Deleting the line beside a conflict can end it, even if another merge has made the two adjacent. Some of these are errors of the ledger.
- Fix: none yet. Most need a base that is a recorded version instead of a guess from content.
- Test: the expected failure
