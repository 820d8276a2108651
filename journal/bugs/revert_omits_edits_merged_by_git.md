# `cdg revert` silently keeps a prompt's edits that git merged from a subagent's worktree or a feature branch
- Status: open
- Kind: wrong answers
- Known issue: `cdg revert` silently keeps a prompt's edits that git merged from a subagent's worktree or a feature branch
- Scripts: `revert_omits_edits_merged_by_git`
- Finder: a model that tested checkouts
- Trigger: A prompt edits one file; its subagent edits another in a git worktree; `git merge`; `cdg revert PROMPT`. Or the prompt's edits are on a git branch that is squashed into `main` during the same thread.
- Symptom: `subagent`, `switch`: "Reverted 1 file", exit status 0, no warning; the other edit stays. `squash`: "has changed no file on this branch". In the next thread, a dry run lists all files. Also reproduced with Claude Code 2.1.361 and `isolation: worktree`.
- Expected: All edits are undone. `cdg blame` names that prompt for each.
- Cause: crates/cdg/src/worktree/revert.rs:59 reads edits only from the ancestors of `head`; line 65 uses the whole frontier, for other threads only. Read, not confirmed.
- Elsewhere: none seen; `cdg show PROMPT` lists all edits.
- Fix: None yet.
- Test: the scenario, an expected failure
