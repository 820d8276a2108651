# Blame in a clone loses an edit that one shell call makes and commits
- Status: open
- Scripts: `clone_blame_misses_edit_and_commit`
- Finder: a model that tested the links from edits to prompts
- Symptom: Blame in a clone loses an edit that one shell call makes and commits.
- Cause: An edit has the time of its scan, which follows the commit, and the index drops edits that are later than the commit. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/links/clone_blame_misses_edit_and_commit.py`, an expected failure
