# `git lfs prune` destroys an acknowledged version of an LFS file
- Status: open
- Scripts: `lfs_prune_deletes_recorded_version`
- Finder: a model that tested the documented limits
- Symptom: `git lfs prune` destroys an acknowledged version of an LFS file.
- Cause: Only the pointer is recorded and uploaded, and no git ref protects the object in `.git/lfs/objects`. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/general/lfs_prune_deletes_recorded_version.py`, an expected failure
