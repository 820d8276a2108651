# A resolved conflict of a rename and a removal returns when the branch is merged back
- Status: fixed
- Kind: wrong answers
- Scripts: `merge_reports_resolved_removal_again`
- Finder: a model that tested merges
- Trigger: `main` renames a file that a fork removes, merges the fork and resolves the conflict. The fork then merges `main`.
- Symptom: `merge_branch` returns an `edit_remove` conflict, while `list_conflicts` is empty. In checkouts, `cdg merge` exits 1 and `cdg conflicts` prints nothing (seen once by hand). If both branches have merged a third one without edits (`shared_branch`), the conflict is also stored and needs a second resolution.
- Expected: No conflict, as after an edit instead of the rename.
- Cause: A resolution counted as undecided although it descended from the removal, and the merge's reply had a planned record that a listing omits.
- Fix: Files that only one side has changed are not merged by path. A resolution is undecided only if the base has the file. A reply omits the records that a listing omits.
- Test: the scenario
