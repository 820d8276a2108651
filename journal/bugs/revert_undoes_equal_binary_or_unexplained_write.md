# A revert undoes a later, equal write of a binary file or of text that no call wrote
- Status: fixed
- Finder: a model that tested `cdg revert` as a user
- Symptom: A prompt's binary file or line was replaced, and someone else then wrote it again. `cdg revert` of the prompt undid that write.
- Cause: Binary files were compared by content, and all system messages were exempt from the check of authorship.
- Fix: A revert undoes only its prompt, and doubt is a conflict. A binary file belongs to its winning write, or after a revert to the write before the reverted message. Only git and system messages without an external ID, such as a restore, are exempt. The cost: an uncommitted binary file that was carried into the next thread has no link to its prompt, so it is a conflict there.
- Test: `a_revert_keeps_an_equal_binary_file_of_a_later_write`, `a_revert_keeps_an_equal_binary_file_that_no_call_wrote` and `a_revert_keeps_equal_text_that_no_call_wrote` in `crates/cdg/tests/worktree/reverts.rs`
