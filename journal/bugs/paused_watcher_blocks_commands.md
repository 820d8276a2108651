# A paused watcher blocks commands
- Status: open
- Kind: crashes and hangs
- Known issue: While a paused process that cdg may not resume, such as another user's, is in the middle of recording, commands that record or write files fail after 1.5 s, and `cdg sync` syncs only saved deltas. On macOS, and beside a debugger or a frozen container, they wait
- Advice: Resume or kill it
- Scripts: `paused_watcher_blocks_commands`, `paused_process_fails_no_command`
- Finder: a model that tested the clients and checkouts
- Symptom: A watcher that was paused while it recorded blocked `cdg blame` and `cdg sync --timeout` without end. Commands that record now fail instead.
- Cause: `Recorder::open` waited for `record.lock`, and only hooks set a timeout.
- Fix: For cdg processes of the same user on Linux, a command lets the stopped holder of any lock or SQLite transaction run until it has released that, and stops it again (`../paused-processes.md`). Beside any other stopped holder, `blame`, `log` and `show` answer from the recorded state with a warning, and the other commands fail.
- Test: `paused_process_fails_no_command`; in `paused_watcher_blocks_commands`, `sync holder` is an expected failure
