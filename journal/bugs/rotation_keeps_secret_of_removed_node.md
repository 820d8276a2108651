# A secret rotation leaves a removed node with access
- Status: open
- Scripts: `rotation_keeps_secret_of_removed_node`
- Finder: a model that tested the operator's tools
- Symptom: A node that is removed during an unfinished secret rotation keeps its access after the next rotation.
- Cause: `begin_secret_rotation` reuses the unfinished rotation's secret, although the members have changed. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/operations/rotation_keeps_secret_of_removed_node.py`, an expected failure
