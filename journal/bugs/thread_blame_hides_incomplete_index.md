# Blame of a character in a thread does not report that the index is incomplete
- Status: fixed
- Scripts: `thread_blame_hides_incomplete_index`
- Finder: a model that tested the links from edits to prompts
- Symptom: Blame of a character in a thread does not report that the index is incomplete.
- Cause: `print_character` returned without a link before the warning was printed.
- Fix: It prints the warning in both cases, and the JSON result has `coverage`.
- Test: `tests/scenarios/links/thread_blame_hides_incomplete_index.py`
- Scenario: keep
