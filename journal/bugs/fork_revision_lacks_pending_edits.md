# A fork's revision lacks its pending edits
- Status: open
- Scripts: `fork_revision_lacks_pending_edits`
- Finder: a model that tested the clients and checkouts
- Symptom: `cdg resolve --source FORK` and `cdg export git FORK` omit the fork's unscanned edits.
- Cause: `resolve_revision` does not scan the directory of a named branch. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/fork_revision_lacks_pending_edits.py`, an expected failure
