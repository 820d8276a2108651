# `slow_command > FILE` leaves a teammate's committed file empty: the truncation is shared, and the output is held
- Status: open
- Kind: other
- Known issue: `slow_command > FILE` leaves a teammate's committed file empty: the truncation is shared, and the output is held
- Scripts: `regenerated_file_stays_empty_for_teammate`
- Finder: a model that tested checkouts
- Trigger: Plain use, with two watchers. Redirect a generator that prints after 8 s into a committed file. `rebuild`: remove the file, and write equal content after 4 s, as `make clean; make` does.
- Symptom: The teammate's file stays empty, or absent. The whole output, including its new line, is held as "discards uncommitted work", until someone runs `cdg resolve`. The file is wrong for the teammate's builds and commits meanwhile.
- Expected: The teammate has the regenerated file.
- Cause: crates/cdg-worktree/src/capture/scanning.rs:39 records an empty file that is still open after 5 s. The gate (record/holds/gate.rs, `baselines`) then takes the directory's repair of its own truncation for a discard. Read only.
- Elsewhere: moving a committed file out of the checkout and back.
- Fix: None yet.
- Test: the scenario, an expected failure
