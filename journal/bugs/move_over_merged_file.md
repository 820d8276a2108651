# A move over a merged file counts as a stale save
- Status: fixed
- Scripts: none
- Finder: a model that ran the test suite repeatedly
- Symptom: `random_sessions` failed in 6 of 24 runs: after a merge appended to `e`, `mv other e` left the merged line in the thread, but not on disk. One run failed at another step.
- Cause: `find_moves` accepted only absent targets, and only sources that a checkout had replaced. Separately, a child that one test thread starts holds another thread's write descriptor until its `exec`, so cdg can find that file open and leave it unrecorded; that race was inferred, not reproduced.
- Fix: `find_moves` pairs all removed or replaced files. The tests' `save_file` writes in a child process. It first waited on a lock until the last copy of its descriptor was closed; one run at a load of 130 still found a save unrecorded, probably because the kernel releases the lock before the write access. A plain overwrite of a merged file with unrelated text still counts as a stale save: it cannot be told from one, and nothing is lost.
- Test: `renames::a_file_that_is_moved_over_a_merged_file_is_held`
