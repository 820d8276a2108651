# A reset discards half of a teammate's move of a line
- Status: fixed
- Scripts: `reset_during_partial_checkout_drops_moved_line`
- Finder: a model that fixed checkouts, with seed 1600021 of the random workflows, which fails intermittently
- Symptom: A teammate moves a committed line to another file. After a guest's `git reset --hard` and a sync, neither of its files has the line. The teammate and git keep it.
- Cause: A running call had delayed the update of the first file. The reset removed the line from the second, and the delayed deletion followed.
- Fix: An open call no longer delays a checkout, so both halves of the move reach the disk together. The gate covers the stale write of a tool.
- Test: `tests/scenarios/worktree/reset_during_partial_checkout_drops_moved_line.py`
