# An `Edit` beside a typographic quote has no cause
- Status: open
- Scripts: `edit_with_curly_quotes_loses_prompt`
- Finder: a model that tested git and operating system settings
- Symptom: An `Edit` beside a typographic quote has no cause.
- Cause: Claude Code folds typographic quotes when it matches, and the attribution does not. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/environment/edit_with_curly_quotes_loses_prompt.py`, an expected failure
