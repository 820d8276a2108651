# `git clean` after an unscanned rename removes the file from every directory
- Status: fixed
- Scripts: `cleaned_rename_removes_shared_file`
- Finder: a model that reviewed the allowances of the random tests, from the allowance for seed 10278
- Cause: The history is a true twin of `rm`, but both get the outcome that discards shared uncommitted lines silently. The gate holds the removal of an uncommitted file, and not that of a committed file with uncommitted lines.
- Fix: A removal without a proof discards shared work whenever the file differs from `HEAD`, and not only if `HEAD` lacks it. Both twins are held.
- Test: the scenario
