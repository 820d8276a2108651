# A revert duplicates text that is restored already
- Status: fixed
- Finder: a model that followed the guides as a user
- Symptom: A prompt deleted a line. After the line had been restored and the one above it edited, `cdg revert` inserted it a second time, without a warning.
- Cause: The diff of the later changes attached the restored line to the neighboring edit, which does not overlap the deletion's position.
- Fix: A revert inserts no text where a later change has put that text. It reports a conflict.
- Test: `text_that_is_restored_beside_a_later_change_is_not_duplicated` in `cdg-worktree`
