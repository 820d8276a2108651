# After a restore, unrelated threads of one name still merge through `cdg rpc` or without a commit
- Status: open
- Scripts: `restore_merges_unchecked_threads`
- Finder: the model that fixed the wider bug; a model that listed the known issues reproduced it
- Symptom: A restore lost a thread, and an unrelated one took its name. After the first one's sync, a clone had the files of both.
- Cause: `cdg rpc` on a checkout's store does not check the name. The check compares imports, which a repository without a commit lacks. The fix of [the wider bug](restore_merges_unrelated_threads.md) left this trigger.
- Fix: none yet.
- Test: `tests/scenarios/operations/restore_merges_unchecked_threads.py`, an expected failure
