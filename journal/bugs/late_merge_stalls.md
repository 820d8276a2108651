# A merge stalls in a thread with many forks
- Status: open
- Scripts: none
- Finder: a model that read the project's documents and test records
- Symptom: With about 80 forks that edit the same files of a thread of 7M deltas, one `merge_branch` took 9 s.
- Cause: Not diagnosed. It was seen once, and once with 42 forks on a busy machine.
- Fix: none yet.
- Test: none.
