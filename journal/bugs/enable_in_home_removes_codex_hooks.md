# `cdg enable` in a repository at the home directory removes the Codex hooks
- Status: fixed
- Scripts: `enable_in_home_removes_codex_hooks`
- Finder: a model that tested the clients and checkouts
- Symptom: `~/.codex/hooks.json` was `{}` after `cdg enable`.
- Cause: The project's hooks were uninstalled from the file that also holds the user's.
- Fix: A change to the project's hooks leaves the handlers with `--if-enabled`.
- Test: `crates/cdg/tests/worktree/hook_settings.rs::a_repository_at_the_home_directory_keeps_the_user_hooks`
