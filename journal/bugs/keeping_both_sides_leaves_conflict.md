# A conflict stays after its markers are deleted and both sides are kept
- Status: fixed
- Scripts: `keeping_both_sides_leaves_conflict`
- Finder: a model that tested clients
- Symptom: `cdg conflicts` still listed it.
- Cause: The file then equalled the merged text, so no edit was recorded.
- Fix: A recording that finds the markers deleted resolves the file, if each remaining conflict consists of exactly its sides' lines.
- Test: `crates/cdg/tests/worktree/git_merges.rs::deleting_the_markers_resolves_a_conflict_only_if_the_merged_text_has_both_sides`
