# A paused watcher blocks commands
- Status: open
- Kind: crashes and hangs
- Known issue: While a watcher is paused in the middle of recording, commands that record or write files fail after 1.5 s, as `cdg diff` does and `cdg blame` can; `cdg sync` syncs only saved deltas. On macOS they wait
- Advice: Resume or kill it
- Scripts: `paused_watcher_blocks_commands`
- Finder: a model that tested the clients and checkouts
- Symptom: A watcher that was paused while it recorded blocked `cdg blame` and `cdg sync --timeout` without end. Commands that record now fail instead.
- Cause: `Recorder::open` waited for `record.lock`, and only hooks set a timeout.
- Fix: Partial. A command stops waiting once `/proc` has shown the lock's holder as stopped for 1.5 s. `blame`, `log` and `show` then answer from the recorded state, with a warning, and `cdg sync` syncs the store and exits 1. `blame` still failed with "database is locked" in 11 of 24 trials, in which the watcher held SQLite's exclusive lock of `origins.sqlite`. Avoiding the closing checkpoint did not help (16 of 24), and was not kept; the scenario's first edit creates that database, which may be the reason. Recording cannot take over the lock, since the holder may resume.
- Test: `tests/scenarios/worktree/paused_watcher_blocks_commands.py`: `blame holder` passes, and `sync` is an expected failure
