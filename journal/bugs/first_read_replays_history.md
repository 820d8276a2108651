# An old version opens slowly without snapshots
- Status: open
- Kind: other
- Known issue: In a store without snapshots, the first open of a version 2M deltas back replays the history, and can take over 300 ms
- Advice: Sync with `wait_for_snapshots`
- Scripts: `old_version_slow_without_snapshots`, `first_read_replays_history`
- Finder: a model that read the project's documents and test records
- Symptom: In a store without snapshots, opening a version 2M deltas back takes over 300 ms.
- Cause: The history is replayed until a process saves snapshots. Of the commands in a checkout, only `sync`, `clone`, `watch` and `blame` did, so after a redaction, an upgrade from 0.1 or offline work, every other command replayed it again.
- Fix: Each command now saves the files whose replay was costly. Still open for the first read in a store that lacks its snapshots, as after a kill during the pass: a download takes less time than its replay ([measurements](../snapshot-scheduling.md#what-is-left-without-snapshots)), so only snapshots from the host could close that gap.
- Test: the scenario `old_version_slow_without_snapshots` covers the fixed part. `first_read_replays_history`, an expected failure, counts the instructions of the first read: they grow with the history, unlike those of a read from snapshots. A timed attempt did not reproduce the bug: with 2.1M edits of one small file and no snapshots, the read took 75 ms.
