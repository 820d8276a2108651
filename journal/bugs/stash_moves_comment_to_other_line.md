# After `git stash` and `git stash pop`, `cdg comment` lists a comment at an unrelated line, with no notice
- Status: fixed
- Kind: wrong answers
- Scripts: `stash_moves_comment_to_other_line`
- Finder: a model that tested checkouts
- Trigger: Comment on an uncommitted line; `git stash`; a scan, as a watcher's; `git stash pop`.
- Symptom: It is listed at the first line after the restored block, like any attached comment. `--json` has `length: 0` and no `deleted_text`.
- Expected: The comment is at its line again, as the line's prompt is. Otherwise the output shows the text that it was written on.
- Cause: Comments do not follow origins, as the data model states, and `cdg comment` never read `deleted_text`.
- Fix: `cdg comment` quotes the original text of each comment whose text is gone, and has `deleted_text` in JSON. The comment still does not return to a line that git restores.
- Test: the scenario
