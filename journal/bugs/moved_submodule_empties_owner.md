# A guest's `git mv` of a submodule empties the owner's submodule
- Status: open
- Kind: other
- Known issue: A guest runs `git mv` on a submodule. In the owner's checkout its files move to the new path, and its `.git` stays alone at the old one
- Advice: Move a submodule between threads, and share the move through git
- Scripts: `moved_submodule_empties_owner`
- Finder: a model that tested checkouts saw it once; another reproduced it
- Symptom: After `git mv library core` and a sync of both, the owner has only `.git` in `library`, and the files in `core`. No text is lost.
- Expected: The owner keeps the files and the `.git` of the submodule in one directory, at either path.
- Cause: Not traced. The files of a submodule are files of the thread, so their moves are shared. Its `.git` and its entry in git's index are not.
- Fix: None yet.
- Test: the scenario, an expected failure
