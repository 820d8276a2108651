# After repairing one damaged block, a node keeps deleted text on its disk for good
- Status: open
- Scripts: `repair_keeps_deleted_text`
- Finder: a model that tested the cluster under faults
- Symptom: After repairing one damaged block, a node keeps deleted text on its disk for good.
- Cause: A sealed file is examined only if it has counted garbage, and the references of the lost block are never counted. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/cluster/repair_keeps_deleted_text.py`, an expected failure
