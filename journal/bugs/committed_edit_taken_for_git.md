# `sed -i ... && git commit` back to an earlier value is linked to the old prompt, as `exact`
- Status: open
- Scripts: `committed_edit_taken_for_git`
- Finder: a model that tested the links from edits to prompts
- Symptom: `sed -i ... && git commit` back to an earlier value is linked to the old prompt, as `exact`.
- Cause: `find_sources` accepts the equal blob of an old commit because the commit has updated the index. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/links/committed_edit_taken_for_git.py`, an expected failure
