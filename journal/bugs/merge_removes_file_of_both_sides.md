# A merge removes a file that both sides have
- Status: open
- Scripts: `merge_removes_file_of_both_sides`
- Finder: a model that tested the core
- Symptom: After two branches create an equal file, a later merge can remove it although both its sides have it.
- Cause: Deduplication records no link to the kept copy, so each side has removed the copy that the other shows. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/engine/merge_removes_file_of_both_sides.py`, an expected failure
