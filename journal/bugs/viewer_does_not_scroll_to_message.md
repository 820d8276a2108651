# The viewer does not scroll to a character's message
- Status: fixed
- Symptom: A selected message that was loaded but off screen stayed there.
- Cause: The panel restored the reader's position after the effect that scrolled.
- Fix: Such effects run after the panel's update.
- Test: `crates/cdg-web/browser-tests/visibility.test.js`
