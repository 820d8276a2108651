# `cdg revert` silently keeps a prompt's edits that git merged from a subagent's worktree or a feature branch
- Status: fixed
- Kind: wrong answers
- Scripts: `revert_omits_edits_merged_by_git`
- Finder: a model that tested checkouts
- Trigger: A prompt edits one file; its subagent edits another in a git worktree; `git merge`; `cdg revert PROMPT`. Or the prompt's edits are on a git branch that is squashed into `main` during the same thread.
- Symptom: `subagent`, `switch`: "Reverted 1 file", exit status 0, no warning; the other edit stays. `squash`: "has changed no file on this branch". In the next thread, a dry run lists all files. Also reproduced with Claude Code 2.1.361 and `isolation: worktree`.
- Expected: All edits are undone. `cdg blame` names that prompt for each.
- Cause: Only the ancestors of the head were searched for edits.
- Fix: The edits of all branches are read. Those up to the origins of git's text on this branch are undone, and a warning names each other one. See [the design](../revert-and-resume.md#which-edits-these-files-have).
- Test: the scenario
