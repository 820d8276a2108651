# Concurrent equal changes and moves duplicate text
- Status: open
- Scripts: `concurrent_equal_changes_duplicate_text`
- Finder: a model that read the project's documents and test records
- Symptom: Text can be duplicated if two directories make one change and delete adjacent lines, or move the same lines to different files.
- Cause: Deduplication covers only equal changes without adjacent deletions, and whole blocks that move within one file. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/concurrent_equal_changes_duplicate_text.py`, an expected failure
