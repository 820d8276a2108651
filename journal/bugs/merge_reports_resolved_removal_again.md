# A resolved conflict of a rename and a removal returns when the branch is merged back
- Status: open
- Kind: wrong answers
- Known issue: A resolved conflict of a rename and a removal returns when the branch is merged back
- Advice: Resolve it again, if `cdg conflicts` lists it
- Scripts: `merge_reports_resolved_removal_again`
- Finder: a model that tested merges
- Trigger: `main` renames a file that a fork removes, merges the fork and resolves the conflict. The fork then merges `main`.
- Symptom: `merge_branch` returns an `edit_remove` conflict, while `list_conflicts` is empty. In checkouts, `cdg merge` exits 1 and `cdg conflicts` prints nothing (seen once by hand). If both branches have merged a third one without edits (`shared_branch`), the conflict is also stored and needs a second resolution.
- Expected: No conflict, as after an edit instead of the rename.
- Cause: read only. `cdg-core/src/query/path_merge/writes.rs:324` treats the resolution (`is_kept_deliberately`) as undecided, although it descends from the removal. `query/conflicts.rs:367` adds the planned record to the reply without the `is_omitted` test that a listing applies.
- Elsewhere: `writes.rs:166-170` uses `is_kept_deliberately` for two files.
- Fix: None yet.
- Test: the scenario, an expected failure
