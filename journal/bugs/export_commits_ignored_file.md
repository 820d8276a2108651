# An export committed a file that git ignores
- Status: fixed
- Scripts: `export_commits_ignored_file`
- Finder: a model that tested the clients
- Symptom: A key file that was scanned once before its rule was added to `.gitignore` was committed beside that rule.
- Cause: A recorded file stays in the thread, and the export applied no ignore rules.
- Fix: A file that the target lacks, and that git ignores and does not track, is left out with a warning. That includes a file that only `cdg add` has admitted.
- Test: the scenario
- Scenario: keep
