# On a full disk, `cdg blame`, `log`, `diff` and `status` failed
- Status: fixed
- Scripts: `checkout_unreadable_on_full_disk`
- Finder: a model that tested disk faults
- Symptom: They exited 1 with a database error.
- Cause: Each command first records the disk, and blame opens the origin index, which needs a new shared memory file. SQLite also truncates the capture database's shared memory file at each first open, and another write can take one of its blocks before it grows again.
- Fix: If recording fails for lack of space, these commands and `show` print a warning and read the recorded history. The origin index then opens read-only. That alone still failed 5 of 60 runs, so these commands also fall back to SQLite's exclusive locking mode for the capture database, which needs no shared memory but excludes other processes until the command ends.
- Test: `crates/cdg-worktree/src/origins/index.rs::an_index_whose_creation_ran_out_of_space_reads_as_empty`, and the scenario with the argument `exhausted`
- Scenario: keep
