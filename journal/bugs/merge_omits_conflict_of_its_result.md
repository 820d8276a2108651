# A merge reports no conflict, but its result lists one
- Status: open
- Kind: wrong answers
- Known issue: One branch accepts a conflict while another deletes one of its sides. Their merge reports no conflict, but the next listing has that one again. The text is right
- Advice: Run `cdg conflicts` after such a merge
- Expected failure: `merge_fuzzer::a_merge_of_clean_sides_reports_the_conflict_of_its_result`
- Finder: the merge fuzzer, in [20 of 8,000 histories](../merge-decisions.md#what-remains)
- Symptom: In seed 2068, `main` and `f1` insert different lines at one position. `f5` merges both and accepts the conflict. `f2` deletes the line of `main`, and merges `f1`. Neither has a conflict, and the merge of `f2` into `f5` reports none. Its result lists `overlap`.
- Expected: The merge reports each conflict that its result lists and neither side did.
- Cause: Read, not traced. `Transaction::list_merge_conflicts` lists only what the check of this merge has found. This conflict is an older record, whose resolution no longer counts beside a deletion that it has not seen. The other histories were not read.
- Fix: None yet.
- Test: the expected failure, which prints the shrunk history
