# Line blame in a plain clone gives a deletion the wrong column
- Status: fixed
- Finder: a model that followed the guides as a user
- Symptom: For `compute(a, b, c)` shortened to `compute(a, b)`, blame printed `deleted text here` at column 5 in a plain clone, and at column 24 in the thread.
- Cause: The index stored a deletion at the end of its line's segments, without a position.
- Fix: The deletion's segment is stored at its position.
- Test: the scenario `plain_clone_misplaces_deletion`
