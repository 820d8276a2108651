# Comments are listed in random order
- Status: open
- Scripts: `comments_in_random_order`
- Finder: a model that tested the viewer in a browser
- Symptom: Comments that were written with no edit between them are listed in random order, also by `cdg comment`.
- Cause: They are ordered by their random IDs. No fix has confirmed this.
- Fix: none yet.
- Test: `crates/cdg-web/browser-tests/known-issues/comments_in_random_order.test.js`, an expected failure
