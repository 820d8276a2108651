# `cdg disable` stops recording in another repository that was renamed
- Status: fixed
- Scripts: `disable_removes_hooks_of_moved_repository`
- Finder: a model that tested the links from edits to prompts
- Symptom: The user's hooks were removed while a renamed repository was still enabled.
- Cause: An absent path in `repositories.json` counted as disabled.
- Fix: An absent or unreadable repository stays listed. A moved or copied one registers its path at its next conversation. Cost: the hooks stay installed, and do nothing, if a repository is deleted while enabled.
- Test: `crates/cdg/tests/worktree/hook_settings.rs::a_moved_repository_keeps_the_user_hooks_until_it_is_disabled`
