# A revert removes later text that another revert restored
- Status: open
- Kind: wrong answers
- Known issue: If a later prompt wrote a prompt's text again, and that text was then removed and restored by a revert, `cdg revert` of the first prompt removes it
- Advice: Check with `--dry-run`. The ID that a revert prints undoes it
- Expected failure: `reverts::a_revert_keeps_later_text_that_another_revert_restored`
- Finder: a model that tested `cdg revert` as a user
- Cause: Text that a revert wrote is never foreign. `find_blob_write` follows reverts for binary files only.
