# `slow_command > FILE` leaves a teammate's committed file empty: the truncation is shared, and the output is held
- Status: fixed
- Kind: other
- Scripts: `regenerated_file_stays_empty_for_teammate`
- Finder: a model that tested checkouts
- Trigger: Plain use, with two watchers. Redirect a generator that prints after 8 s into a committed file. `rebuild`: remove the file, and write equal content after 4 s, as `make clean; make` does.
- Symptom: The teammate's file stays empty, or absent. The whole output, including its new line, is held as "discards uncommitted work", until someone runs `cdg resolve`. The file is wrong for the teammate's builds and commits meanwhile.
- Expected: The teammate has the regenerated file.
- Cause: A file that was still open was recorded after 5 s, also when it was empty. The gate then took its return to `HEAD` for git's discard.
- Fix: An emptied file waits until it is closed or written. Extending a file in place is no discard, nor is creating it beside a watcher while git has not run ([decision](../unfinished-changes.md)).
- Test: the scenario
