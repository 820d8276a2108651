# `git checkout-index -f` and an edit count as a stale save
- Status: open
- Kind: wrong answers
- Known issue: A person's `git checkout-index -f` and an edit before the next scan count as a stale save, so a teammate's discarded change returns
- Advice: Add `-u`, or use `git restore`
- Scripts: `checkout_index_and_edit_reach_owner`
- Finder: a model that fixed checkouts
- Symptom: A teammate's change that a person had discarded returns, and the edit is shared.
- Cause: Without `-u`, the command writes nothing in `.git`.
- Fix: Partial: an agent's command is recognized. For a person, `git diff` and a stale save by a rename leave the same state, including the access time of `info/attributes`, and need the opposite answer.
- Test: the scenario of the same name, an expected failure
