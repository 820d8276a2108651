# `cdg revert` undoes a later thread's deletion that repeats one of a discarded branch
- Status: open
- Kind: wrong answers
- Known issue: A prompt's subagent deletes a line in a worktree that is discarded, and a later thread deletes the same line. `cdg revert` of the first prompt, in that thread, restores the line
- Advice: Check `cdg revert --dry-run` first
- Scripts: `revert_undoes_repeated_deletion`
- Finder: the model that fixed [reverts of unmerged branches](revert_reads_unmerged_branches.md), by reading; another reproduced it
- Symptom: Exit status 0, and the deleted line is back.
- Expected: Only the prompt's committed edit is undone.
- Cause: An earlier thread is read on [the branch that is closest to the current file](../revert-and-resume.md#which-edits-these-files-have). The repeated deletion makes that the discarded one, and leaves no text with an origin.
- Fix: None yet.
- Test: the scenario, an expected failure
