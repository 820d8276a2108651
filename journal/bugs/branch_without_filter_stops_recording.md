# A git branch without a filter attribute stops the recording of a file
- Status: fixed
- Scripts: `branch_without_filter_stops_recording`
- Finder: a model that checked the fixes of checkouts
- Symptom: After `git checkout` of a branch on which a file has no filter, its edits are not recorded. This is a regression since 0.3.
- Cause: The safeguard that keeps a formerly filtered file from being uploaded in clear text knew no exception but `cdg add`.
- Fix: A file is admitted when neither the disk's nor the index's attributes filter it, and git's index has it in clear text: it equals its entry. A file that is edited before the first scan on that branch still needs `git add`; admitting a similar file instead uploaded a partly encrypted one.
- Test: `private_files::git_admits_a_file_that_a_safeguard_has_excluded`
