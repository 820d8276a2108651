# The upgrade from 0.2 discards the record of replaced versions, so the next stale save deletes a teammate's change everywhere
- Status: open
- Scripts: `upgrade_forgets_stale_bases`
- Finder: a model that tested the operator's tools
- Symptom: The upgrade from 0.2 discards the record of replaced versions, so the next stale save deletes a teammate's change everywhere.
- Cause: The fields `older_bases` and `bulk_checkouts` of 0.2 are dropped on load, and nothing converts them. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/operations/upgrade_forgets_stale_bases.py`, an expected failure
