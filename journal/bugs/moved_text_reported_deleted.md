# Moved text is reported as deleted
- Status: fixed
- Scripts: none
- Finder: a model that tested the viewer in a browser
- Symptom: A selection or comment says "deleted" after its text is moved, stashed and popped, or restored.
- Cause: They followed character identities, and not origins as blame does.
- Fix: `follow_character` finds a visible character with the same origin, in one pass over the thread's origins. The viewer moves the selection there, and a comment if its text is equal apart from whitespace. `cdg comment` and RPC still report such a comment as deleted, as docs/data-model.md states.
- Test: `crates/cdg-web/browser-tests/navigation.test.js`: "the selection and comments follow moved and restored text"
