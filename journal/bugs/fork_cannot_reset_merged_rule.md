# A fork cannot reset an ignore rule that it has merged
- Status: fixed
- Scripts: `fork_cannot_reset_merged_rule`
- Finder: a model that checked the fixes
- Symptom: If a fork merges a new ignore rule and deletes it before a scan, matching new files are not recorded, even after `cdg add --reset-ignore-rules`.
- Cause: A regression of the fix for `fork_uploads_file_ignored_by_later_rule`. No scanned version of the fork's `.gitignore` has the rule, so the reset does not drop it.
- Fix: When cdg writes a `.gitignore` in a fork, its rules count as the fork's own, as after a scan.
- Test: the scenario `fork_cannot_reset_merged_rule`
