# A teammate's first sync after the upgrade from 0.1 reverts a git-crypt file in every checkout
- Status: open
- Scripts: `upgrade_reverts_filtered_file`
- Finder: a model that tested the operator's tools
- Symptom: A teammate's first sync after the upgrade from 0.1 reverts a git-crypt file in every checkout.
- Cause: Each directory's migration records the filtered form of its own outdated copy as a new edit, before it downloads. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/operations/upgrade_reverts_filtered_file.py`, an expected failure
