# One file name that is not UTF-8 makes the whole `cdg review` fail
- Status: fixed
- Kind: other
- Scripts: `review_fails_on_non_utf8_name`
- Finder: a model that tested checkouts
- Trigger: The range has an agent's edit, and a new fixture whose name is in Latin-1. Plain use, with a rare input.
- Symptom: Status 1 and no review: "`git cat-file` failed: fatal: path ... does not exist".
- Expected: The other files and their prompts; that file is listed as not recorded.
- Cause: The name was decoded lossily, and passed back to git.
- Fix: Such a file is read by its blob IDs, and its hunks are `not recorded`.
- Test: the scenario
