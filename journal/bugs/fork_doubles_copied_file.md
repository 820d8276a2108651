# A fork shows both recordings of a copied file
- Status: fixed
- Scripts: `fork_doubles_copied_file`
- Finder: the random workflow test, seed 28203, in about half of its runs
- Symptom: A checkout and its copy had both recorded a new file. A fork of the checkout had it twice, as a path collision, and merging the fork gave every directory both files.
- Cause: Only a checkout deleted duplicates. A watcher, or a sync in another directory of the repository, downloads into the head before that, and the fork started from this head. Files that a directory has shown together are never united. The seed's `git clean` was irrelevant.
- Fix: No directory is shown a duplicate that a checkout would delete. A fork of the head deletes them first, on the parent's branch.
- Test: the scenario
