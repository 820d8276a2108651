# `git checkout-index -f` and an edit count as a stale save
- Status: fixed
- Scripts: `checkout_index_and_edit_reach_owner`
- Finder: a model that fixed checkouts
- Symptom: A teammate's change that a person had discarded returns, and the edit is shared.
- Cause: Without `-u`, the command writes nothing in `.git`.
- Fix: The disk is recorded as it is: no save is diffed against a guessed older version any more ([holds](../holds.md)).
- Test: `tests/scenarios/worktree/checkout_index_and_edit_reach_owner.py`
