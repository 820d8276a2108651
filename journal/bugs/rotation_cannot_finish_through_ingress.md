# `rotate-secret --finish` fails through an ingress
- Status: open
- Scripts: `rotation_cannot_finish_through_ingress`
- Finder: a model that tested the operator's tools
- Symptom: `rotate-secret --finish` fails through an ingress.
- Cause: `check_nodes` dials each member directly, with the authority of the ingress. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/operations/rotation_cannot_finish_through_ingress.py`, an expected failure
