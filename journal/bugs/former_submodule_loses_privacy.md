# A submodule that leaves the index is recorded without its own rules
- Status: fixed
- Scripts: `former_submodule_loses_privacy`
- Finder: a model that tested leases, revivals, submodules and holds without reading their code
- Symptom: `git checkout HEAD~1` leaves the directory and its repository in place, and the next sync uploads hidden text without a further edit. `git reset HEAD~1` and `git rm --cached` do the same.
- Cause: Only git's current index said what a submodule is. Afterwards the directory counted as another checkout for new files, but its known files kept their index entries, and were scanned under the outer repository's rules.
- Fix: A file is recorded only under the rules of the repository that holds it. Each submodule that a scan has seen is retained in the git directory. One that has left the index but still has its `.git` is listed, and neither recorded nor written. A fork keeps applying its rules.
- Test: the scenario, and `a_submodule_that_leaves_the_index_is_listed_until_it_returns`
