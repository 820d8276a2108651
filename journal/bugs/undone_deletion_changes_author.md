# An undone deletion gives an agent's line to the person, as `exact`
- Status: fixed
- Scripts: `undone_deletion_changes_author`
- Finder: a model that tested the links from edits to prompts
- Symptom: With `cdg lsp`, an undone deletion beside a keystroke gives an agent's line to the person, as `exact`.
- Cause: A deletion and its undo cancel only if the whole group of adjacent changes has no effect.
- Fix: An insertion of several characters that equals the latest deletion at its offset restores that text.
- Test: `tests/scenarios/links/undone_deletion_changes_author.py`
- Scenario: keep
