# An edit of a deduplicated line lands in another line
- Status: open
- Scripts: `edit_of_duplicate_line_is_garbled`
- Finder: a model that tested the core
- Symptom: A fork's later edit of a line that both branches added lands in another line, as a conflict.
- Cause: The merge records no mapping to the kept copy, so later splices apply to deleted characters. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/engine/edit_of_duplicate_line_is_garbled.py`, an expected failure
