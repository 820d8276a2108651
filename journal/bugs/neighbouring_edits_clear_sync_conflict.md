# Edits of both adjacent lines cleared the conflict of a mixed line
- Status: fixed
- Scripts: `neighbouring_edits_clear_sync_conflict`
- Finder: a model that tested the core
- Symptom: Two replicas synced `RATE = 9080` with a conflict. After edits of the lines above and below it, none was listed.
- Cause: Only the causally maximal edits at each gap were compared, and the later edits superseded the concurrent pair at both gaps.
- Fix: The edits of a mixed line are then compared alone. Cost: a further pass over the edited lines.
- Test: the scenario of the same name; the model of the property tests has the same rule
