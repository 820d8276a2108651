# The page stays "Live" on a branch that the checkout has left
- Status: fixed
- Scripts: none
- Finder: a model that tested the viewer in a browser
- Symptom: After `git checkout -b`, or the start of the next thread, `cdg web` shows the old text under "Live".
- Cause: The page polled only the branch and thread of its link.
- Fix: It also polls the working directory's thread and branch, and links to them if they differ. That is one more request each second.
- Test: `crates/cdg-web/browser-tests/navigation.test.js`: "the page names the branch or thread to which the directory has moved"
