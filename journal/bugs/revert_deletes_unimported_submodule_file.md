# A guest's edit in a submodule that the owner lacks was recorded as the whole file, and `cdg revert` deleted that file
- Status: fixed
- Kind: data loss
- Scripts: `revert_deletes_unimported_submodule_file`
- Finder: a model that tested checkouts
- Trigger: The owner cloned without `--recurse-submodules`. The guest has the submodule, and its agent changes one line of a file there.
- Symptom: Blame credited all lines to the prompt, and `cdg revert` deleted the file. The owner's later `git submodule update --init` gave a path collision.
- Cause: The import lacks such a file, as it lacks the unfetched files of a partial clone. Its first change was recorded as one creation, with the cause of that change.
- Fix: The committed content is recorded first, as git's, before an edit or a move. A directory in which git creates that content later takes the record for the file's base. The plain removal of such a file is still not recorded.
- Test: the scenario
