# A revert undoes an equal mode change of a later prompt
- Status: fixed
- Symptom: If a prompt's mode change was undone and then made again, `cdg revert` of the first prompt undoes the later change
- Finder: a model that tested `cdg revert` as a user
- Cause: Modes are compared by value, without their writer. So are paths, which is not tested.
- Fix: A revert undoes only the writes of its message, [identified by delta](../revert-and-resume.md#whose-write-it-is).
- Test: `reverts::a_revert_keeps_an_equal_mode_of_a_later_prompt` and `reverts::random_reverts_undo_only_the_last_write_of_*`
