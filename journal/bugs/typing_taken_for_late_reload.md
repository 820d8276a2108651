# Typing was taken for a late reload
- Status: fixed
- Scripts: `typing_taken_for_late_reload`
- Finder: a model that checked the fixes
- Symptom: A teammate added a line and deleted it again. The user typed that line into an outdated buffer and saved, and the line was lost.
- Cause: A regression of the fix for `late_reload_recorded_as_typing`, which accepted any change that led to an intermediate text.
- Fix: It must be the first change of the buffer, within 60 s of the last write of the file, and not be followed directly by a save.
- Test: the scenario of the same name
