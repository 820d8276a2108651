# An undone deletion of one character changes its author
- Status: fixed
- Scripts: `undone_character_changes_author`
- Finder: a model that checked the fixes
- Symptom: With `cdg lsp` and another unsaved edit, deleting one character, undoing that and typing beside it makes the person its author.
- Cause: `undo_deletion` excludes single characters on purpose, and the documents state no such exception.
- Fix: A character that is deleted and inserted again keeps its author, unless the next keystroke continues its word. The editor sends the same changes for an undo followed by `ndex` as for a person who deletes `i` and types `index`; in both cases the word has changed, and a diff would also give all of it to the person.
- Test: the scenario of the same name. Its case `after` used to blame the typed character instead of the restored one.
