# A forked Python child writes to `main` after its parent switched branches with `call_method`
- Status: open
- Scripts: `forked_child_on_wrong_branch`
- Finder: a model that tested the local store and the clients
- Symptom: A forked Python child writes to `main` after its parent switched branches with `call_method`.
- Cause: Only the typed `create_branch` and `switch_branch` update the client's copy of the branch. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/clients/forked_child_on_wrong_branch.py`, an expected failure
