# The view shifts while a character is selected
- Status: open
- Scripts: `selection_loses_scroll_position`
- Finder: a model that tested the viewer in a browser
- Symptom: While a character is selected, lines that are inserted above it shift the view.
- Cause: Not diagnosed.
- Fix: none yet.
- Test: `crates/cdg-web/browser-tests/known-issues/selection_loses_scroll_position.test.js`, an expected failure
