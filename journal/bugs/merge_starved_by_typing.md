# A large `merge_branch` never ends while another process types on the target branch
- Status: open
- Scripts: `merge_starved_by_typing`
- Finder: a model that tested the local store and the clients
- Symptom: A large `merge_branch` never ends while another process types on the target branch.
- Cause: The write lease expires while the merge is built, and any change on the branch then invalidates the merge. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/clients/merge_starved_by_typing.py`, an expected failure
