# A revert removes equal text that a later prompt wrote
- Status: fixed
- Finder: a model that followed the guides as a user
- Symptom: One prompt added a line or a text file, a second removed it, and a third wrote it again. `cdg revert` of the first removed the third's text, without a warning.
- Cause: The merge compared only contents.
- Fix: A revert removes no text that blame gives wholly to another call, unless that preceded the edits or has been reverted. Without the second exception, 3 of 80 random histories with repeated lines could not be reverted latest first. It reports a conflict. [Binary files, and text that no call wrote](revert_undoes_equal_binary_or_unexplained_write.md), were fixed separately.
- Test: `a_revert_keeps_equal_text_that_a_later_prompt_wrote` and `random_histories_revert_latest_first_to_each_earlier_text` in `crates/cdg/tests/worktree/reverts.rs`
