# A random workflow links an agent's line to git
- Status: open
- Scripts: none; seed 1500792 of the random workflows, the only failure of 1,000 new seeds
- Finder: a model that ran new seeds
- Symptom: After rebases and branch switches in three checkouts, a line of an `Edit` call is blamed on a git import instead of its prompt.
- Cause: Not diagnosed. It is not known whether 0.3 has the bug.
- Fix: none attempted.
- Test: `random_workflows::the_seed_of_an_open_bug_still_fails`, an expected failure
