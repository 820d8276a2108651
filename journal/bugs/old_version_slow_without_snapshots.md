# An old version opens slowly without snapshots
- Status: open
- Scripts: none
- Finder: a model that read the project's documents and test records
- Symptom: In a store without snapshots, opening a version 2M deltas back takes over 300 ms.
- Cause: The history is replayed until the snapshot pass has run. No fix has confirmed this.
- Fix: none yet.
- Test: none. One attempt did not reproduce it: with 2.1M edits of one small file and no snapshots, the read took 75 ms, and read fewer bytes than with snapshots.
