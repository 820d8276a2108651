# Blank lines of a CRLF file vanish
- Status: fixed
- Scripts: none
- Finder: a model that tested the viewer in a browser
- Symptom: Blank lines of a CRLF file have no height, and line numbers overlap.
- Cause: A line with only a carriage return has no glyph, and CodeMirror adds no line break element to it.
- Fix: Each line has a minimum height.
- Test: `crates/cdg-web/browser-tests/navigation.test.js`: "each line of a CRLF file has one row"
