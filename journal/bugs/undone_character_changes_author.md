# An undone deletion of one character changes its author
- Status: open
- Scripts: `undone_character_changes_author`
- Finder: a model that checked the fixes
- Symptom: With `cdg lsp` and another unsaved edit, deleting one character, undoing that and typing beside it makes the person its author.
- Cause: `undo_deletion` excludes single characters on purpose, and the documents state no such exception.
- Fix: None is known. The editor sends the same two changes for an undo as for a person who deletes `i` and starts to type `index`, so either answer is wrong for one of them.
- Test: the scenario `undone_character_changes_author`, an expected failure
