# A committed conflict keeps every later conversation in the old thread
- Status: fixed
- Kind: other
- Scripts: `committed_conflict_keeps_old_thread`
- Finder: a model that tested the fixes of redaction, private files and working directories
- Symptom: After a file with an unresolved conflict is committed, no conversation starts a thread, also on another git branch.
- Cause: 02085a01 kept a conversation in a thread with any conflict that no markers show, and only `cdg resolve` or an edit ends one.
- Fix: A conflict counts only while its file differs from `HEAD`. The next thread lists it as a warning ([decision](../thread-boundary.md)).
- Test: the scenario
