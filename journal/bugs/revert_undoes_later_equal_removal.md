# A revert undoes an equal removal of a later prompt
- Status: fixed
- Symptom: If a file that a prompt removed was created and removed again, `cdg revert` of the first prompt restores it without a conflict
- Finder: a model that tested `cdg revert` as a user
- Cause: The revert checks only that the file is absent, not who removed it last.
- Fix: A revert undoes only the writes of its message, [identified by delta](../revert-and-resume.md#whose-write-it-is).
- Test: `reverts::a_revert_keeps_an_equal_removal_of_a_later_prompt` and `reverts::random_reverts_undo_only_the_last_write_of_*`
