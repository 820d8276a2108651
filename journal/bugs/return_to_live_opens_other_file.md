# "Go to live" opens another file
- Status: fixed
- Scripts: none
- Finder: a model that tested the viewer in a browser
- Symptom: If a new file has taken the path of a renamed one, going to an older version and back to live opens the renamed one.
- Cause: `useFileContent` replaced the location's file with the one that had the path at the older version.
- Fix: The location keeps its file. A request for splices names the file of its base.
- Test: `crates/cdg-web/browser-tests/navigation.test.js`: "the open file is the same after a visit to an older version"
