# Blank lines of a CRLF file vanish
- Status: open
- Scripts: `crlf_blank_lines_vanish`
- Finder: a model that tested the viewer in a browser
- Symptom: Blank lines of a CRLF file have no height, and line numbers overlap.
- Cause: Not diagnosed.
- Fix: none yet.
- Test: `crates/cdg-web/browser-tests/known-issues/crlf_blank_lines_vanish.test.js`, an expected failure
