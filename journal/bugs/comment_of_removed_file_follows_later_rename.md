# A comment of a removed file moves to a file that takes its path later
- Status: fixed
- Scripts: none
- Finder: a model that ran the engine's model test beyond its default seeds
- Symptom: A user removed a commented file, and an imported file was later renamed to its path. If that file had equal lines, the comment was listed on them, without `deleted_text` (seeds 4529 and 13252).
- Cause: `find_duplicate_removal` assumed that an imported file with no rename before the removal had the removed file's path.
- Fix: The file must have been imported at one of the removed file's paths, or a merge that wrote it must have made the removal. On seeds 811 and 8724 the product was right: a merge inserted the commented lines again, and the model did not follow copies. It now follows them within a file, but not yet between files.
- Remaining: A sweep of the seeds 500 to 15049, in batches of 50 that end at their first failure, found 8 other differences in comments. By reading their histories, 7771, 9129 and 14580 resemble [the removal of a colliding file](comment_of_colliding_file_moves.md), and in 3485 the comment moves after a user has already renamed that file. In 12902 a merge removes a duplicate file, which the model does not follow. 2584, 9621 and 9978 are not diagnosed.
- Test: `crates/cdg-core/tests/properties/main.rs::a_comment_of_a_removed_file_does_not_follow_a_later_rename_to_its_path`, `a_comment_follows_the_text_that_a_merge_inserts_again`
