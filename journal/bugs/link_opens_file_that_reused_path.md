# A link opens the file that reused its path
- Status: open
- Scripts: `link_opens_file_that_reused_path`
- Finder: a model that tested the viewer in a browser
- Symptom: A prompt or comment of a removed file opens an unrelated file that has its path now.
- Cause: A file that is absent at the version is looked up by its path. No fix has confirmed this.
- Fix: none yet.
- Test: `crates/cdg-web/browser-tests/known-issues/link_opens_file_that_reused_path.test.js`, an expected failure
