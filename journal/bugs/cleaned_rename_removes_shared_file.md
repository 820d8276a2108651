# `git clean` after an unscanned rename removes the file from every directory
- Status: open
- Kind: data loss
- Known issue: If you rename a committed file and run `git clean` before any scan, the other directories lose the file and your uncommitted lines in it, without a hold. `rm` does the same. The history keeps the text, and a teammate's lines are held
- Advice: Run `cdg status` after the rename. `cdg restore --source REVISION PATH` brings the file back
- Scripts: `cleaned_rename_removes_shared_file`
- Finder: a model that reviewed the allowances of the random tests, from the allowance for seed 10278
- Cause: The history is a true twin of `rm`, but both get the outcome that discards shared uncommitted lines silently. The gate holds the removal of an uncommitted file, and not that of a committed file with uncommitted lines.
- Fix: None yet. Hold that removal too while another directory follows; its cost in needless holds is not measured. The allowance `is_renamed` of the random workflows must go with this bug.
- Test: the scenario, in which both twins are expected failures
