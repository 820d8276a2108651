# Conflict markers cut off the end of a side
- Status: fixed
- Scripts: `conflict_markers_cut_a_side`
- Finder: a model that tested the merge engine
- Symptom: Keeping one side gave a surplus closing brace, or lacked a function.
- Cause: Regions came from a line diff of the expected and merged texts, which matched common lines with lines that only one side inserted.
- Fix: A region extends to the nearest lines whose characters both sides share, and which the three-way merge matches too. Regions that 0.3 recorded keep their ranges.
- Test: `crates/cdg-core/tests/behavior/merges.rs::keeping_a_side_of_the_only_conflict_gives_the_text_of_that_side`
