# The page stays "Live" on a branch that the checkout has left
- Status: open
- Scripts: `live_after_branch_change`
- Finder: a model that tested the viewer in a browser
- Symptom: After `git checkout -b`, or the start of the next thread, `cdg web` shows the old text under "Live".
- Cause: The page polls only the branch and thread of its link. No fix has confirmed this.
- Fix: none yet.
- Test: `crates/cdg-web/browser-tests/known-issues/live_after_branch_change.test.js`, an expected failure
