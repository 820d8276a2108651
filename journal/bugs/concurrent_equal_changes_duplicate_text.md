# Concurrent equal changes and moves duplicate text
- Status: open
- Kind: wrong answers
- Known issue: Text can be duplicated if two directories make one change and delete adjacent lines, or move the same lines to different files
- Scripts: `concurrent_equal_changes_duplicate_text`
- Finder: a model that read the project's documents and test records
- Symptom: Text can be duplicated if two directories make one change and delete adjacent lines, or move the same lines to different files.
- Cause: Deduplication covers only equal changes without adjacent deletions, and whole blocks that move within one file. No fix has confirmed this.
- Fix: none yet. Git also keeps both copies of a function that is moved to two files. Deleting one could break the code that uses it there, so a fix should list a conflict instead.
- Test: `tests/scenarios/worktree/concurrent_equal_changes_duplicate_text.py`, an expected failure
