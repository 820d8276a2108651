# Synced replicas name different uploaders
- Status: open
- Scripts: `replicas_disagree_on_uploader`
- Finder: a model that tested the documented limits
- Symptom: If two users upload copies of one store, before and after a restore, synced replicas name different uploaders.
- Cause: A store whose cursor matches downloads nothing again. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/general/replicas_disagree_on_uploader.py`, an expected failure
