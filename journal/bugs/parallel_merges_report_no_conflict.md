# Parallel merges report no conflict
- Status: open
- Scripts: `parallel_merges_report_no_conflict`
- Finder: a model that tested the clients and checkouts
- Symptom: Two parallel `cdg merge` commands both exit 0, although their result has a conflict.
- Cause: `Worktree::write_at` holds no lock, and does not build its batch again after a race. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/parallel_merges_report_no_conflict.py`, an expected failure
