# The index worker exits when a thread is indexed again during a compaction
- Status: fixed
- Finder: a model that [checked the promises under storms](../promise-check.md)
- Symptom: All three nodes logged `restarting the index process` within 70 s of a restart, without a fault. Searches had no worker for 5 s each time, and `cdg_pending_erasures` stayed at 1. A thread whose extraction two such exits interrupt counts as their cause, and is skipped for an hour.
- Cause: A commit drops each segment whose records are all deleted. Tantivy then fails a running merge of that segment, and any error of a compaction ended the worker. The code handled only a removal before the merge. The worker's errors are not logged, so this cause comes from reading the code and from the test.
- Fix: A merge that fails is an error only if all of its inputs still exist. Otherwise the compaction chooses again.
- Test: `storage::tests::compaction_survives_the_removal_of_a_segment_that_it_merges` in `cdg-index`
