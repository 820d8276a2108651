# A `chmod` merged with a replacement by a symbolic link, without a conflict
- Status: fixed
- Scripts: `chmod_against_symlink_is_no_conflict`
- Finder: a model that checked the fixes of merges
- Symptom: One side made a file executable and the other replaced it by a symbolic link. The merge listed no conflict.
- Cause: A link is a mode, and competing modes were no conflict. The greater ID won, so the result could be an executable file whose text is the link's target.
- Fix: Competing modes of which one is a link are an `edit_remove` conflict. A merge by path records it. Release 0.3 does not list it.
- Test: the scenario
- Scenario: keep
