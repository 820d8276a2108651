# The index holds prompts in files of mode 0644
- Status: open
- Scripts: `index_files_are_world_readable`
- Finder: a model that tested the operator's tools
- Symptom: The index holds prompts in files of mode 0644.
- Cause: The index uses default file modes, and its worker sets no umask. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/operations/index_files_are_world_readable.py`, an expected failure
