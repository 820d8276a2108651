# An old version opens slowly without snapshots
- Status: open
- Scripts: none
- Finder: a model that read the project's documents and test records
- Symptom: In a store without snapshots, opening a version 2M deltas back takes over 300 ms.
- Cause: The history is replayed until the snapshot pass has run. No fix has confirmed this.
- Fix: none yet.
- Test: none.
