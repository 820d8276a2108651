# One file name that is not UTF-8 makes the whole `cdg review` fail
- Status: open
- Kind: other
- Known issue: One file name that is not UTF-8 makes the whole `cdg review` fail
- Advice: Rename the file
- Scripts: `review_fails_on_non_utf8_name`
- Finder: a model that tested checkouts
- Trigger: The range has an agent's edit, and a new fixture whose name is in Latin-1. Plain use, with a rare input.
- Symptom: Status 1 and no review: "`git cat-file` failed: fatal: path ... does not exist".
- Expected: The other files and their prompts; that file is listed as not recorded.
- Cause: crates/cdg-api/src/blame/git_history.rs:56 decodes git's output lossily, and review.rs passes the changed name back to git (read).
- Elsewhere: Other callers of `run_git` that reuse a path.
- Fix: None yet.
- Test: the scenario, an expected failure
