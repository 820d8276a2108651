# A revert undoes an equal mode change of a later prompt
- Status: open
- Kind: wrong answers
- Known issue: If a prompt's mode change was undone and then made again, `cdg revert` of the first prompt undoes the later change
- Advice: Check with `--dry-run`. The ID that a revert prints undoes it
- Expected failure: `reverts::a_revert_keeps_an_equal_mode_of_a_later_prompt`
- Finder: a model that tested `cdg revert` as a user
- Cause: Modes are compared by value, without their writer. So are paths, which is not tested.
