# A git branch without a filter attribute stops the recording of a file
- Status: open
- Scripts: `branch_without_filter_stops_recording`
- Finder: a model that checked the fixes of checkouts
- Symptom: After `git checkout` of a branch on which a file has no filter, its edits are not recorded. This is a regression since 0.3.
- Cause: Probably the safeguard that keeps a formerly filtered file from being uploaded in clear text.
- Fix: Not attempted.
- Test: the scenario `branch_without_filter_stops_recording`, an expected failure
