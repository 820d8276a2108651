# A prompt's diffs include what a merge wrote
- Status: fixed
- Kind: wrong answers
- Scripts: none
- Finder: a model that tested the viewer in Chromium
- Symptom: After a merge of two forks that changed one line, the second prompt also had an empty change with an inferred cause.
- Cause: A merge's conflict records and other writes borrow a cause. Only `list_changed_paths` left them out.
- Fix: The viewer leaves them out by the same rule, `has_borrowed_cause`.
- Test: `crates/cdg-web/browser-tests/causes.test.js`, "a merge of the rates 8 and 9 adds no change to a prompt", and that of equal rates
