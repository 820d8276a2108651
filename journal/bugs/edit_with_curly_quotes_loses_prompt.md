# An `Edit` beside a typographic quote has no cause
- Status: fixed
- Scripts: `edit_with_curly_quotes_loses_prompt`
- Finder: a model that tested git and operating system settings
- Symptom: An `Edit` beside a typographic quote has no cause.
- Cause: Claude Code folds typographic quotes when it matches, and the attribution does not.
- Fix: Edits that reproduce the new text, with quotes folded, cause all of its changes.
- Test: `crates/cdg/tests/worktree/causes.rs::an_edit_that_reproduces_the_file_is_its_exact_cause`
