# A popped stash adds thousands of steps to the slider
- Status: fixed
- Kind: other
- Scripts: none
- Finder: a model that tested the viewer in Chromium
- Symptom: After a reformatted file of 1,000 lines was stashed and popped, the slider had 10,000 more steps, with states that were never on disk.
- Cause: Restored text has a run for each origin, and each run was a step.
- Fix: Runs of one cause and file that only an origin divides are one step.
- Test: `crates/cdg-web/browser-tests/causes.test.js`, "a popped stash adds a few steps to the slider"
