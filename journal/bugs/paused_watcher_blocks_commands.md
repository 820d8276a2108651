# A paused watcher blocks commands
- Status: open
- Scripts: `paused_watcher_blocks_commands`
- Finder: a model that tested the clients and checkouts
- Symptom: A watcher that is paused while it records blocks `cdg blame` and `cdg sync --timeout`.
- Cause: `Recorder::open` waits for `record.lock`, and only hooks set a timeout. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/paused_watcher_blocks_commands.py`, an expected failure
