# A link opens the file that reused its path
- Status: fixed
- Scripts: none
- Finder: a model that tested the viewer in a browser
- Symptom: A prompt or comment of a removed file opens an unrelated file that has its path now.
- Cause: A file that the version lacked was looked up by its path, and a comment's link had only a path.
- Fix: The path is used only in a version that never had the file. A removed file is shown as removed, with a link to the file at its path. That first rule also hid a file after `git stash -u` and `pop`, as a model that checked it found. So the file at the path now continues the removed one if their text shares an origin, or half of its lines.
- Test: `crates/cdg-web/browser-tests/navigation.test.js`: "a prompt or comment does not open an unrelated file that has taken its path"
