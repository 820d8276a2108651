# An agent's edit in a fork inside the checkout is blamed on the person, without call or prompt
- Status: fixed
- Kind: wrong answers
- Scripts: `edit_in_nested_fork_loses_prompt`
- Finder: a model that tested blame
- Trigger: `cdg fork forks/refactor`; an agent whose current directory is the checkout calls `Edit` or `Write` on a file there; `cdg merge refactor`.
- Symptom: Author `joelle`, `unknown`, "Changed on disk ... by no recorded tool call". `cdg status` has no warning. Also reproduced with Claude Code 2.1.361, after `cdg enable`.
- Expected: Author `claude`, the call and the prompt, as for a fork beside the checkout or a git worktree inside it.
- Cause: Inside the checkout, only a git repository counted as another directory, and a fork has none.
- Fix: A related fork that contains the file records the call.
- Test: the scenario
