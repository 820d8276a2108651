# "Go to live" opens another file
- Status: open
- Scripts: `return_to_live_opens_other_file`
- Finder: a model that tested the viewer in a browser
- Symptom: If a new file has taken the path of a renamed one, going to an older version and back to live opens the renamed one.
- Cause: `useFileContent` replaces the location's file with the one that had the path at the older version. No fix has confirmed this.
- Fix: none yet.
- Test: `crates/cdg-web/browser-tests/known-issues/return_to_live_opens_other_file.test.js`, an expected failure
