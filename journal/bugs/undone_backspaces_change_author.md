# One undo of several deletions changes the author
- Status: fixed
- Scripts: `undone_backspaces_change_author`
- Finder: a model that tested the clients and checkouts
- Symptom: An agent's identifier that was deleted by Backspace and restored by one undo became the user's.
- Cause: `undo_deletion` compared the insertion only with the latest deletion.
- Fix: It compares it with as many of the latest adjacent deletions as have its length.
- Test: the scenario `undone_backspaces_change_author`
- Scenario: keep
