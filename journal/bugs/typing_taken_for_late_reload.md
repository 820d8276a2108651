# Typing was taken for a late reload
- Status: fixed
- Scripts: `typing_taken_for_late_reload`
- Finder: a model that checked the fixes
- Symptom: A teammate added a line and deleted it again. The user typed that line into an outdated buffer and saved, and the line was lost.
- Cause: A regression of the fix for `late_reload_recorded_as_typing`, which accepted any change that led to an intermediate text.
- Fix: Nothing is taken for a late reload any more. The save is recorded as it is, and [held](late_reload_and_save_restore_line.md).
- Test: the scenario of the same name
