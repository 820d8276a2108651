# A process that is killed while it writes a dropped hold leaves a `.cdg-tmp-` file that git would commit
- Status: open
- Kind: other
- Known issue: A process that is killed while it writes a dropped hold leaves a `.cdg-tmp-` file that git would commit
- Advice: Delete the file
- Scripts: `killed_drop_leaves_temporary_file`
- Finder: a model that tested checkouts
- Trigger: Kill `cdg resolve app.py --source HEAD` after it has created its temporary file. Repeat the command.
- Symptom: `git status` lists `?? .cdg-tmp-...`, a copy of the file. It was still there after two syncs and 11 s. No cdg command mentions it.
- Expected: Recovery deletes the temporary file, as after a killed `cdg merge`.
- Cause: crates/cdg-worktree/src/record/journal.rs:109 cleans only the directories of `list_outdated_paths`, which omits the paths that `plan_holds` adds. Read only.
- Elsewhere: the paths of conflict markers are added in the same way; not tested.
- Fix: None yet.
- Test: the scenario, an expected failure
