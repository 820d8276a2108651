# An unknown hook event makes older Claude Code skip its settings
- Status: fixed
- Scripts: `claude_settings_get_unknown_event`
- Finder: a model that tested environments
- Symptom: With Claude Code 2.1.85 or 2.1.98, deny rules and all hooks stopped applying after `cdg hook install`.
- Cause: cdg installed `Interrupt`. Before 2.1.101, one unknown event invalidates the whole file.
- Fix: Claude Code gets neither `Interrupt` nor, as a precaution, `StopFailure`. `cdg status` and `cdg watch` remove cdg's handlers of both from existing settings. Cost: an interrupted or failed turn ends only at the next prompt or with the session.
- Test: `crates/cdg/tests/worktree/hook_settings.rs::claude_settings_get_no_event_that_older_releases_reject`, `crates/cdg/tests/worktree/hook_settings.rs::status_repairs_the_claude_settings_of_0_3`
