# After a squash, blame in a clone omits a thread whose lines are not among the 64 longest
- Status: open
- Scripts: `squash_blame_omits_thread`
- Finder: a model that tested the links from edits to prompts
- Symptom: After a squash, blame in a clone omits a thread whose lines are not among the 64 longest.
- Cause: The query has fingerprints of only the 64 longest added lines, and need not include the blamed line. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/links/squash_blame_omits_thread.py`, an expected failure
