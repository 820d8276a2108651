# The files of a submodule that is removed in two steps stay on the branch
- Status: open
- Kind: wrong answers
- Known issue: If a scan runs between `git submodule deinit` and `git rm`, or between `git rm --cached` and the removal of the directory, the submodule's files stay on the branch. `cdg status` reports no difference
- Advice: Remove a submodule that is checked out with one `git rm`, or remove its files in a clone without git
- Scripts: `removed_submodule_stays_on_branch`
- Finder: a model that fixed the other bugs of submodules
- Symptom: The files are not on disk, not recorded as removed and not listed.
- Cause: The first step removes the files' index entries, so no scan sees the second one as a removal. Before a former submodule was excluded, `git rm --cached` kept the entries, and with them leaked private text.
- Fix: None yet. The paths are retained under `absent_submodule_paths`. Their removal needs git's label, so that a guest's checkout of an older commit does not remove them for everyone.
- Test: the scenario, an expected failure
