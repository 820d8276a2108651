# The view shifts while a character is selected
- Status: fixed
- Scripts: none
- Finder: a model that tested the viewer in a browser
- Symptom: While a character is selected, lines that are inserted above it shift the view.
- Cause: Setting the selection's mark was a second update in one frame, presumably of CodeMirror's scroll anchor too.
- Fix: Each update of the text carries the mapped scroll position.
- Test: `crates/cdg-web/browser-tests/navigation.test.js`: "selected text stays in position when lines are inserted above it"
