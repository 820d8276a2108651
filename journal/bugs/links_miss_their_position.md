# Links miss their position
- Status: open
- Scripts: `links_miss_their_position`
- Finder: a model that tested the viewer in a browser
- Symptom: Each file link of a prompt opens its first change, a link without a selection opens line 1, and a click inside a right-to-left override selects the whole line.
- Cause: File links and copied links carry no line. The click is not diagnosed.
- Fix: none yet.
- Test: `crates/cdg-web/browser-tests/known-issues/links_miss_their_position.test.js`, an expected failure
