# A call that enters a nested worktree never ends in the checkout
- Status: open
- Scripts: `call_entering_worktree_stays_open`
- Finder: a model that tested the links from edits to prompts
- Symptom: A call that enters a nested worktree loses its command and new files, and is credited with later edits in the checkout.
- Cause: Each hook goes only to the spool of its `cwd`, so the checkout never sees the call end. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/links/call_entering_worktree_stays_open.py`, an expected failure
