# An undone deletion of one character changes its author
- Status: open
- Kind: wrong answers
- Known issue: With `cdg lsp` and another unsaved edit, deleting one character, undoing that and typing directly after it makes the person its author
- Scripts: `undone_character_changes_author`
- Finder: a model that checked the fixes
- Symptom: With `cdg lsp` and another unsaved edit, deleting one character, undoing that and typing beside it makes the person its author.
- Cause: `undo_deletion` excludes single characters on purpose, and the documents state no such exception.
- Fix: A character that is deleted and inserted again keeps its author, unless the next change inserts directly after it. No fix is possible for that case: the editor sends the same changes for an undo and `ndex` as for a person who deletes `i` and types `index`.
- Test: the scenario `undone_character_changes_author`, an expected failure with `after`
