# Lists have gaps without a notice
- Status: fixed
- Scripts: none
- Finder: a model that tested the viewer in a browser
- Symptom: Thread titles stay blank after an outage, messages between two cards are omitted, and so are root files after 200 others, all without a notice.
- Cause: Files were paged in path order, and then grouped by directory. A message's ancestors were drawn next to it, and counted as loaded. The title request ignored the index's warning. A prompt outside the version was never listed.
- Fix: Files are paged by directory. An ancestor's card has a notice, and a click loads the messages around it. Titles show the warning, and are requested again until it ends. A selected message whose edits the version has is listed as an ancestor.
- Test: `crates/cdg-web/browser-tests/navigation.test.js`: "the root's files are complete above the first directory", "a distant prompt has a notice, and opens the messages after it", "titles have a warning until the index is complete", "a link shows a prompt whose edit is on a fork of an older version"
