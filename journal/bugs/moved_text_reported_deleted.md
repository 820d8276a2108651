# Moved text is reported as deleted
- Status: open
- Scripts: `moved_text_reported_deleted`
- Finder: a model that tested the viewer in a browser
- Symptom: A selection or comment says "deleted" after its text is moved, stashed and popped, or restored.
- Cause: They probably follow character identities, and not origins as blame does.
- Fix: none yet.
- Test: `crates/cdg-web/browser-tests/known-issues/moved_text_reported_deleted.test.js`, an expected failure
