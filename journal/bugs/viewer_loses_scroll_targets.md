# Back and some clicks do not reach their position
- Status: fixed
- Kind: other
- Scripts: none
- Finder: a model that tested the viewer in Chromium
- Symptom: Back showed the top of a long list of threads, or the highlight of the selected message. A click on the selected message, or on one that only deleted text, moved nothing.
- Cause: The list kept no state in the history. The code scrolled once for each change of the selection, whatever had changed it, and only to visible text.
- Fix: The entry of the list keeps its pages and position. Each click on a message scrolls again, Back with the same selection does not, and a deletion has a position.
- Test: `crates/cdg-web/browser-tests/thread-list.test.js`, "Back returns to the position in a list of several pages", and the last three tests of `causes.test.js`
