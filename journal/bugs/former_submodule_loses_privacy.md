# A submodule that leaves the index is recorded without its own rules
- Status: open
- Kind: security
- Known issue: If a recorded submodule stays on disk after it has left the index, as after checking out a commit that predates it, its `skip-worktree` text and the edits of its filtered files are uploaded in clear text, although `cdg status` lists it as not recorded
- Advice: Set `submodule.NAME.ignore` to `dirty` in `.git/config` before `cdg init`
- Scripts: `former_submodule_loses_privacy`
- Finder: a model that tested leases, revivals, submodules and holds without reading their code
- Symptom: `git checkout HEAD~1` leaves the directory and its repository in place, and the next sync uploads hidden text without a further edit. `git reset HEAD~1` and `git rm --cached` do the same.
- Cause: Not confirmed in the code. The directory counts as another checkout for new files, but its recorded files are still scanned, without its index and filters.
- Fix: None yet. The invariant is that what git would not commit in clear text is not recorded in clear text.
- Test: the scenario, an expected failure
