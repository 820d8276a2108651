# Line blame in a plain clone gives a deletion the wrong column
- Status: open
- Kind: other
- Known issue: In a plain clone, `cdg blame FILE:LINE` of a shortened line names the right prompt, but marks the line's first character as the position of the deletion
- Advice: Use `git show` of the printed commit
- Finder: a model that followed the guides as a user
- Symptom: For `compute(a, b, c)` shortened to `compute(a, b)`, blame printed `deleted text here` at column 5 in a plain clone, and at column 24 in the thread.
- Cause: Not diagnosed.
- Fix: None yet.
- Test: the scenario `plain_clone_misplaces_deletion`, an expected failure
