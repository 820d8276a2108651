# A merge stalls in a thread with many forks
- Status: fixed
- Finder: a model that read the project's documents and test records
- Symptom: With about 80 forks that edit the same files of a thread of 7M deltas, one `merge_branch` took 9 s.
- Cause: The three-way check read 128 of the base's lines on each side of a change, with all their tombstones. After earlier forks had deleted those line breaks, that was the whole file and its history.
- Fix: The check [stops at unique unchanged lines or at the first proof of a conflict](../merge-windows.md), and skips the tombstones of the base.
- Test: `tests/scenarios/engine/late_merge_stalls.py`, which counts instructions
