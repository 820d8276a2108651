# A stated edit loses its prompt
- Status: fixed
- Scripts: `stated_edit_loses_prompt`
- Finder: a model that tested the clients and checkouts
- Symptom: An `Edit` that deletes part of a word, and a patch that reorders lines, lose their prompt.
- Cause: `covers_change` required the call's new text to hold what cdg's own diff inserts.
- Fix: A call causes all changes of a file if its edits reproduce the new text, or if the texts differ only by the lines that it removes and adds.
- Test: the scenario `stated_edit_loses_prompt`
- Scenario: keep
