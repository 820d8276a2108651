# A rejoined checkout stops recording an older uncommitted file
- Status: fixed
- Scripts: `rejoined_checkout_stops_recording_file`
- Finder: a model that checked fixes
- Symptom: After a checkout loses its state and joins again, an uncommitted file that predates the thread is skipped with a warning, although the thread has it.
- Cause: The cost of the fix for `equal_remote_file_admits_untracked_file`: without state, the file resembles a private one that equals a teammate's.
- Fix: The file had the same evidence as a teammate's older private file with equal content. The message of the first import now identifies the root directory that made it. When that checkout joins again, its files that equal the thread's are the thread's.
- Test: the scenario of the same name; `equal_remote_file_admits_untracked_file` is the other case
