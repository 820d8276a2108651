# Many small files never get snapshots, so an old version can take over 300 ms
- Status: open
- Scripts: `many_files_replay_at_every_open`
- Finder: a model that tested the merge engine
- Symptom: Many small files never get snapshots, so an old version can take over 300 ms.
- Cause: The threshold for a snapshot applies to each file alone, and nothing bounds the sum. No fix has confirmed this.
- Fix: none yet. A quarter of the threshold gave each of the scenario's files a snapshot. At a load average of 70, the read's CPU time fell from 620–1,250 to 300–330 ms, but it still took 342–460 ms against 360–689, and the store grew from 136 to 544 MiB. That was not kept.
- Test: `tests/scenarios/engine/many_files_replay_at_every_open.py`, an expected failure
