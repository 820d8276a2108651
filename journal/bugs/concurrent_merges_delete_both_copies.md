# Two concurrent merges delete both copies of a line
- Status: fixed
- Scripts: `concurrent_merges_delete_both_copies`
- Finder: a model that tested the merge engine
- Symptom: Both branches added the same two lines, and two replicas merged at once. No copy of the first line remained.
- Cause: The side with the lowest delta of a whole group of changed lines stayed, so the choice depended on which other edits a replica knew.
- Fix: Of the two copies of each character, the first in the text stays. That order depends on no other edit. The recorder's rules for copied directories and for moves to one position use it too. Choosing the lowest delta for each pair was rejected: the pairs of one change disagree half of the time. Cost: both copies stay, as a conflict, where keeping the first ones would misorder the text. A replica of 0.3 still uses the old rule.
- Test: `crates/cdg-core/tests/behavior/merges.rs::concurrent_merges_that_know_different_edits_keep_one_copy`
