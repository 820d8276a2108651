# Comments differ from the model in some random histories
- Status: fixed
- Scripts: none
- Finder: a model that ran the engine's model test beyond its default seeds
- Symptom: In seed 3485, a comment moves to another file after a user has renamed and removed its own.
- Cause: In seeds 3485, 7771, 9129 and 14580, a user's removal counted as [that of a duplicate](comment_of_colliding_file_moves.md). In 9978, a merge replaced only the end of the commented text, and copies were sought only at its start. In 2584, 6286 and 9621 the product was right, and the model did not follow the copy.
- Fix: Copies are sought for the whole range. The model follows a copy of a part of the range, of the character before an empty range, and of text that only the other side had deleted. It still does not follow a comment between equal files, as in seed 12902.
- Test: `crates/cdg-core/tests/properties/main.rs::a_comment_of_a_renamed_and_removed_file_stays`, `a_comment_follows_the_copy_of_a_part_of_its_text`
