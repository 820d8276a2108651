# Blame of a character in a thread does not report that the index is incomplete
- Status: open
- Scripts: `thread_blame_hides_incomplete_index`
- Finder: a model that tested the links from edits to prompts
- Symptom: Blame of a character in a thread does not report that the index is incomplete.
- Cause: `print_character` returns without a link before the warning is printed. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/links/thread_blame_hides_incomplete_index.py`, an expected failure
