# A revert removes later text that another revert restored
- Status: fixed
- Symptom: If a later prompt wrote a prompt's text again, and that text was then removed and restored by a revert, `cdg revert` of the first prompt removes it
- Finder: a model that tested `cdg revert` as a user
- Cause: Text that a revert wrote is never foreign. `find_blob_write` follows reverts for binary files only.
- Fix: A revert undoes only the writes of its message, [identified by delta](../revert-and-resume.md#whose-write-it-is). Restored text keeps the ID of its writer, as an origin.
- Test: `reverts::a_revert_keeps_later_text_that_another_revert_restored` and `reverts::random_reverts_undo_only_the_last_write_of_*`
