# A merge differs from git's after a file is renamed and its path is restored
- Status: fixed
- Scripts: `merge_after_rename_and_restore`, `merge_detaches_comment_at_restored_path`, `merge_duplicates_copy_after_git_merge`, `merge_omits_restored_new_file`
- Finder: models that compared random merges with git's
- Symptom: After `mv FILE COPY` and `git restore .`, a merge dropped `FILE` without a conflict, which 0.3 did not, or listed a collision there. The other side's edits followed the file to `COPY`, where git leaves them at `FILE`. Related reports without a script, not checked again: after `git merge` of both files, `cdg merge` lists a collision at `COPY` if the parent has committed an edit, a worktree's rename of a file that a later commit renamed too wins without a conflict, and a file that was removed and restored can collide with its copy in a merge in the opposite direction.
- Cause: The restored file has a new ID. Its base was the commit's file, so the target seemed to have removed it, and three files with one former path were not paired.
- Fix: Git's write does not move the base of a file whose path a rename of the source has left, also if the source created that file. A renamed file is merged at its new path if both sides have another file at the old one. The other side's changes of content and mode are merged into the restored file, and the renamed one gets its own side's. Comments on the moved edits follow them. If the edits conflict there, they stay in `COPY`, and `FILE` has an `edit_remove` conflict. Cost: the merge copies those edits, so [two such merges at once](concurrent_path_merges_duplicate_text.md) double them.
- Test: `crates/cdg/tests/worktree/git_merges.rs::a_path_that_git_restored_after_a_rename_is_merged`, `a_file_of_a_commit_of_the_thread_is_renamed_and_restored_by_one_side`, `edits_stay_at_a_path_that_the_other_side_renamed_and_restored`, `a_restored_path_gets_a_binary_write_or_lists_a_conflict`; the scenario
- Scenario: keep
