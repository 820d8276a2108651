# A rejoined checkout stops recording an older uncommitted file
- Status: open
- Kind: data loss
- Known issue: After a checkout loses its state and joins again, an uncommitted file that predates the thread is skipped with a warning, although the thread has it
- Advice: Run `cdg add`
- Scripts: `rejoined_checkout_stops_recording_file`
- Finder: a model that checked fixes
- Symptom: After a checkout loses its state and joins again, an uncommitted file that predates the thread is skipped with a warning, although the thread has it.
- Cause: The cost of the fix for `equal_remote_file_admits_untracked_file`: without state, the file resembles a private one that equals a teammate's.
- Fix: None. That fix stays, because its leak was worse.
- Test: the scenario `rejoined_checkout_stops_recording_file`
