# A link opens the file that reused its path
- Status: fixed
- Scripts: none
- Finder: a model that tested the viewer in a browser
- Symptom: A prompt or comment of a removed file opens an unrelated file that has its path now.
- Cause: A file that the version lacked was looked up by its path, and a comment's link had only a path.
- Fix: The path is used only in a version that never had the file. A removed file is shown as removed, with a link to the file at its path. So a file that is removed and created again needs one click.
- Test: `crates/cdg-web/browser-tests/navigation.test.js`: "a prompt or comment does not open an unrelated file that has taken its path"
