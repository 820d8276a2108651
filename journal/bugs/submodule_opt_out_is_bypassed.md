# An older commit or a fork records a submodule that is kept out of threads
- Status: open
- Kind: security
- Known issue: A submodule with `submodule.NAME.ignore` is uploaded, with its uncommitted edits, after checking out a commit whose `.gitmodules` lacks that setting. If the setting follows the import, a fork still records its edits of the submodule
- Advice: Put the setting in `.git/config`, before `cdg init`
- Scripts: `submodule_opt_out_is_bypassed`
- Finder: a model that tested leases, revivals, submodules and holds without reading their code
- Symptom: `git checkout HEAD~1` and a sync uploaded an uncommitted edit of the submodule. In the second case, a fork that was created after the setting uploaded its edit.
- Cause: Not confirmed in the code. The setting seems to be read anew at each scan, and only in the checkout.
- Fix: None yet. A rule that has left `.gitignore` stays in force, and a fork follows the rules of its repository. Both should apply to this setting.
- Test: the scenario, an expected failure
