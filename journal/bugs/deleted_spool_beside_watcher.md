# Shell calls lose their commands after `capture.sqlite` is deleted beside a watcher
- Status: fixed
- Scripts: `deleted_spool_beside_watcher`
- Finder: a model that tested the links from edits to prompts
- Symptom: 11 of 12 later messages held only `Bash`.
- Cause: The watcher kept using the deleted database, and shared its log files with the new one.
- Fix: A connection refuses to work after its file is replaced, and the watcher reopens the directory. A new database removes the old log files. A closing hook supplies the input if the opening entry is gone.
- Test: `crates/cdg/tests/worktree/pending_events.rs::a_watcher_follows_a_deleted_database`
