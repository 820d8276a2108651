# In a plain clone, blame calls a committed line of a submodule "not recorded"
- Status: fixed
- Kind: wrong answers
- Scripts: `clone_blame_misses_submodule_file`
- Finder: a model that tested submodules
- Symptom: `cdg blame library/app.py:20` at the root of a clone answers "not committed". Inside the submodule, it names the prompt.
- Cause: Blame used the repository of the current directory, not the one that has the file.
- Fix: Blame and `cdg log -L` enter each checked-out submodule on the path. A revision selects the commit that its gitlink names.
- Test: the scenario
