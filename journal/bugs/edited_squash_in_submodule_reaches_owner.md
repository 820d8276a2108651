# A guest's edited squash merge inside a submodule changes the owner's files
- Status: fixed
- Kind: wrong answers
- Scripts: `edited_squash_in_submodule_reaches_owner`
- Finder: a model that tested checkouts
- Symptom: The other git branch's line replaced the owner's, with no hold.
- Cause: A scan noted the commits with unlabelled files only for the outermost repository.
- Fix: It notes them for each repository, and the gate reads the unmerged lines of each.
- Test: the scenario
