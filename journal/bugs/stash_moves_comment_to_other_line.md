# After `git stash` and `git stash pop`, `cdg comment` lists a comment at an unrelated line, with no notice
- Status: open
- Kind: wrong answers
- Known issue: After `git stash` and `git stash pop`, `cdg comment` lists a comment at an unrelated line, with no notice
- Advice: Read comments in the viewer, which follows restored text
- Scripts: `stash_moves_comment_to_other_line`
- Finder: a model that tested checkouts
- Trigger: Comment on an uncommitted line; `git stash`; a scan, as a watcher's; `git stash pop`.
- Symptom: It is listed at the first line after the restored block, like any attached comment. `--json` has `length: 0` and no `deleted_text`.
- Expected: The comment is at its line again, as the line's prompt is. Otherwise the output shows the text that it was written on.
- Cause: comments do not follow origins, which the data model states for cut and paste. The command in crates/cdg/src/worktree/comment.rs never reads `deleted_text`. Read, not confirmed.
- Elsewhere: the omitted `deleted_text` should affect every comment whose text is deleted; not tested.
- Fix: None yet.
- Test: the scenario, an expected failure
