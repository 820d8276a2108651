# `cdg revert` corrupts a line that has a held edit, and exits 0
- Status: fixed
- Kind: wrong answers
- Scripts: `revert_corrupts_held_line`
- Finder: a model that tested checkouts
- Trigger: Merge a subagent's `limit = 1`. Change it to `100` with `sed` or an editor, which is held. Revert the subagent's prompt.
- Symptom: "Reverted 1 file", exit status 0, no warning. The saved line is gone, and its remainder joins an unrelated line: `100value_9 = compute(9)`.
- Expected: A conflict, exit status 1 and an unchanged file, as when the same edit is not held.
- Cause: The revert was planned against the head, and the checkout then merged the hold into the result.
- Fix: It is planned for the disk too, and the two results must differ by exactly the holds that stay. See [the design](../revert-and-resume.md#which-edits-these-files-have).
- Test: the scenario
