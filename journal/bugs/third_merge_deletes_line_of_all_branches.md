# A criss-cross merge deleted a line that every branch had
- Status: fixed
- Scripts: `third_merge_deletes_line_of_all_branches`, `merge_conflicts_on_deleted_equal_lines`
- Finder: a model that tested the engine
- Symptom: Two branches made the same two insertions, and merges left them in opposite orders. Merging those results deleted one of the lines.
- Cause: The base united two versions, so it had both copies. Its line diffs had each side delete another one, and the merge by path then deleted the copy that the union had kept.
- Fix: A merge by path does not delete the last copy of a line that both sides and the union have. It lists a conflict. This applies only if each side has a merge of the file that the other lacks: a model that checked the fix found false conflicts without that condition. Random merges lost a line in 4 of 20,000 seeds before, and in none of 100,000 after. Not built: deduplicating the base, which would avoid that conflict.
- Test: the scenario; `crates/cdg-core/tests/behavior/random_merges.rs`
- Scenario: keep
