# An agent's edit in a fork inside the checkout is blamed on the person, without call or prompt
- Status: open
- Kind: wrong answers
- Known issue: An agent's edit in a fork inside the checkout is blamed on the person, without call or prompt
- Scripts: `edit_in_nested_fork_loses_prompt`
- Finder: a model that tested blame
- Trigger: `cdg fork forks/refactor`; an agent whose current directory is the checkout calls `Edit` or `Write` on a file there; `cdg merge refactor`.
- Symptom: Author `joelle`, `unknown`, "Changed on disk ... by no recorded tool call". `cdg status` has no warning. Also reproduced with Claude Code 2.1.361, after `cdg enable`.
- Expected: Author `claude`, the call and the prompt, as for a fork beside the checkout or a git worktree inside it.
- Cause: crates/cdg-worktree/src/nested.rs:44-63 (`select_layout`) searches related directories only for a path outside the checkout. Inside it, only a git repository counts, and a fork has none. Read, not confirmed.
- Elsewhere: a subagent's `Edit` has the same result. Shell calls were not tested.
- Fix: None yet.
- Test: the scenario, an expected failure
