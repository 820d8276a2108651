# `cdg revert` corrupts a line that has a held edit, and exits 0
- Status: open
- Kind: wrong answers
- Known issue: `cdg revert` corrupts a line that has a held edit, and exits 0
- Scripts: `revert_corrupts_held_line`
- Finder: a model that tested checkouts
- Trigger: Merge a subagent's `limit = 1`. Change it to `100` with `sed` or an editor, which is held. Revert the subagent's prompt.
- Symptom: "Reverted 1 file", exit status 0, no warning. The saved line is gone, and its remainder joins an unrelated line: `100value_9 = compute(9)`.
- Expected: A conflict, exit status 1 and an unchanged file, as when the same edit is not held.
- Cause: crates/cdg-worktree/src/revert/mod.rs:418 plans against the head, without this directory's holds; the checkout then merges the hold into the result. Read only.
- Elsewhere: `revert_keeps_held_edit` omits the prompt's own held edits; here the hold is a later edit. `hold_hides_overlapping_edit` is why no `CONFLICT` is printed.
- Fix: None yet.
- Test: the scenario, an expected failure
