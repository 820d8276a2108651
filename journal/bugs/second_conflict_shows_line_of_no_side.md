# A conflict's side showed a line that neither branch had
- Status: fixed
- Scripts: `second_conflict_shows_line_of_no_side`
- Finder: a model that tested the engine
- Symptom: At the second merge of a fork, `main`'s side of the markers had a line that the first merge had deleted.
- Cause: A side was read at its last conflicting edit, which preceded the first merge.
- Fix: The base and the sides also include the common ancestors of the two versions in the conflict's record.
- Test: the scenario; `crates/cdg-core/tests/properties/model_excerpts.rs`, whose rule changed in the same way
- Scenario: keep
