# A click on a match of Find keeps the previous prompt
- Status: fixed
- Kind: wrong answers
- Scripts: none
- Finder: a model that tested the viewer in Chromium
- Symptom: The prompt of the match appeared only at the second click.
- Cause: The press removes the mark of the selected match, and the browser sends no `click` for a node that has left the document.
- Fix: The page selects at `mouseup`, and tells a drag from a click by the movement of the pointer. The first guess, that the selected text made the handler return, was not enough.
- Test: `crates/cdg-web/browser-tests/causes.test.js`, "one click on a match of Find selects its character"
