# Conflict markers omitted a line that a merge had copied
- Status: fixed
- Scripts: `markers_omit_deduplicated_line`
- Finder: a model that tested the engine
- Symptom: After three merges with an equal replacement, a line of the merged text was in no side, so any resolution from the markers deleted it.
- Cause: A merge by path had inserted a copy of the line. A merge's edits belong to no side, and the side's own copy was deleted by an earlier merge.
- Fix: If no side shows such a line, every side shows the region's copied text. Random merges hid a line in 10 of 20,000 seeds before, and in none of 100,000 after.
- Test: the scenario; `crates/cdg-core/tests/behavior/random_merges.rs`
- Scenario: keep
