# A link of `cdg blame` beside a hold leads to the held branch
- Status: fixed
- Kind: wrong answers
- Scripts: none
- Finder: a model that tested the viewer in Chromium
- Symptom: "Go to live" showed the branch `held/...`, which stayed "Live" and never changed.
- Cause: The version of a directory has the tips of its holds, and `find_branch` took the first tip that is not on `main`.
- Fix: A held tip in a version stands for its target branch. The timeline labels a version that has an open hold.
- Test: `crates/cdg-web/browser-tests/holds.test.js`, "a link of blame beside a hold leads to the live branch"
