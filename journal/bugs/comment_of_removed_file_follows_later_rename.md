# A comment of a removed file moves to a file that takes its path later
- Status: fixed
- Scripts: none
- Finder: a model that ran the engine's model test beyond its default seeds
- Symptom: A user removed a commented file, and an imported file was later renamed to its path. If that file had equal lines, the comment was listed on them, without `deleted_text` (seeds 4529 and 13252).
- Cause: `find_duplicate_removal` assumed that an imported file with no rename before the removal had the removed file's path.
- Fix: The file must have been imported at one of the removed file's paths, or a merge that wrote it must have made the removal. On seeds 811 and 8724 the product was right: a merge inserted the commented lines again, and the model did not follow copies. It now follows them within a file, but not yet between files.
- Test: `crates/cdg-core/tests/properties/main.rs::a_comment_of_a_removed_file_does_not_follow_a_later_rename_to_its_path`, `a_comment_follows_the_text_that_a_merge_inserts_again`
