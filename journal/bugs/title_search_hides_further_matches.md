# A search shows 50 matching titles, and no hint of the rest
- Status: fixed
- Kind: wrong answers
- Scripts: none
- Finder: a model that tested the viewer in Chromium
- Symptom: A part of a word that 299 titles had gave 50 results.
- Cause: The list was cut without a button.
- Fix: It has "Show more", and a note once only the latest 2,000 titles are searched. No test covers that note.
- Test: `crates/cdg-web/browser-tests/thread-list.test.js`, "all matching titles can be shown"
