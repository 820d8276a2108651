# A revert undoes an equal removal of a later prompt
- Status: open
- Kind: wrong answers
- Known issue: If a file that a prompt removed was created and removed again, `cdg revert` of the first prompt restores it without a conflict
- Advice: Check with `--dry-run`. The ID that a revert prints undoes it
- Expected failure: `reverts::a_revert_keeps_an_equal_removal_of_a_later_prompt`
- Finder: a model that tested `cdg revert` as a user
- Cause: The revert checks only that the file is absent, not who removed it last.
