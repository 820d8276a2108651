# A checkout copied by a disk snapshot stays an owner: its `git stash` displaces the original and deletes a clone's files
- Status: open
- Scripts: `disk_snapshot_stays_owner`
- Finder: a model that tested disk faults
- Symptom: A checkout copied by a disk snapshot stays an owner: its `git stash` displaces the original and deletes a clone's files.
- Cause: A copy is detected only by inode numbers and creation times, which a snapshot preserves. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/disks/disk_snapshot_stays_owner.py`, an expected failure
