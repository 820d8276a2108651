# After a git command, a stale save deleted an adjacent remote change
- Status: fixed
- Scripts: none
- Finder: a model that tested checkouts
- Symptom: After `git stash pop`, a return to a git branch or the start of a thread, a stale save with an edit beside a teammate's line deleted that line.
- Cause: A shelved base counted only if the save had no edit at or beside one of the remote hunks.
- Fix: A shelved base counts under the same rule as any other. Cost: [replacing a merged line by an unrelated one](replaced_line_taken_for_stale_save.md) has the same bytes, so it keeps both lines there too, with a warning. The test that required the opposite now revises the line, or deletes it in a save of its own. Its former case is the expected failure `replaced_line_taken_for_stale_save next_thread`.
- Test: `stale_saves::a_stale_save_keeps_a_merged_change_after_git_has_rewritten_the_file`. In the next thread the bug [has returned](stale_save_in_next_thread_deletes_change.md).
