# A click selects another letter in right-to-left text
- Status: fixed
- Symptom: In a CRLF line that ends in Hebrew or Arabic, a click selected the line's newest character.
- Cause: CodeMirror and the browser order that line differently, and only two positions were tried.
- Fix: Every position of a line that is not ASCII is tried.
- Test: `crates/cdg-web/browser-tests/visibility.test.js`
