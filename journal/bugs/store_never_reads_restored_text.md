# After a restore, a synced store cannot read a message that a new clone reads
- Status: open
- Scripts: `store_never_reads_restored_text`
- Finder: a model that tested the documented limits
- Symptom: After a restore, a synced store cannot read a message that a new clone reads.
- Cause: A store completes a pending chunk only as a whole, and the restore lost a part of its text. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/general/store_never_reads_restored_text.py`, an expected failure
