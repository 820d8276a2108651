# A merge into an ancestor lists a needless conflict after concurrent stashes
- Status: open
- Kind: other
- Known issue: Two branches each stash and restore the same line, and one then replaces it. A third branch merges both without a conflict. Merging that one into the first, which has not changed since, lists a conflict. The text is right
- Advice: Accept the text with `cdg resolve`
- Expected failure: `merge_fuzzer::a_merge_of_a_clean_source_into_its_ancestor_has_no_conflict`
- Finder: the merge fuzzer, in [6 of 20,000 histories](../merge-decisions.md#what-remains)
- Symptom: In seed 43009230, `main` and `f2` stash line `a1`, and `f2` replaces it. `f1` merges `main` and then `f2`, and has no conflict. `main` merges `f1`, gets its text, and lists `overlap`.
- Expected: No conflict, since only the source has changed, and it has none.
- Cause: Not traced. The last merge writes a conflict record for the replaced line.
- Fix: None yet.
- Test: the expected failure, which prints the shrunk history
