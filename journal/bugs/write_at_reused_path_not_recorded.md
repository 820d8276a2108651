# A file that `Write` creates at a former private path is not recorded
- Status: fixed
- Scripts: `write_at_reused_path_not_recorded`
- Finder: a model that checked fixes
- Symptom: A file that `Write` creates at the path of a removed older untracked one is not recorded if the call's closing hook cannot scan.
- Cause: Since the fix of the scenario `denied_call_admits_absent_file`, only the scan of the closing hook admits the path. A hook that waits 250 ms for a lock skips its scan.
- Fix: The next scan admits the files of each completed call whose closing hook has not scanned.
- Test: the scenario `write_at_reused_path_not_recorded`
