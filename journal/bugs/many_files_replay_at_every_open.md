# Many small files never get snapshots, so an old version can take over 300 ms
- Status: open
- Scripts: `many_files_replay_at_every_open`
- Finder: a model that tested the merge engine
- Symptom: Many small files never get snapshots, so an old version can take over 300 ms.
- Cause: The threshold for a snapshot applies to each file alone, and nothing bounds the sum. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/engine/many_files_replay_at_every_open.py`, an expected failure
