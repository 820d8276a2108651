# Comments differ from the model in some random histories
- Status: open
- Scripts: none
- Finder: a model that ran the engine's model test beyond its default seeds
- Symptom: In seed 3485, a comment moves to another file after a user has renamed and removed its own.
- Cause: Not established. [The record of the sweep](comment_of_removed_file_follows_later_rename.md) lists seven more seeds.
- Fix: None attempted.
- Test: `open_bugs::a_comment_of_a_renamed_and_removed_file_stays`, an expected failure
