# Unsaved text that a similar text replaced is uploaded
- Status: fixed
- Scripts: `replaced_unsaved_text_is_uploaded`
- Finder: a model that tested the clients and checkouts
- Symptom: A pasted card number was replaced by a placeholder with the same hyphens before the save, and the history had all its digits.
- Cause: The replacement was split at the hyphens, and the new words between the parts made each a short correction of its own.
- Fix: The gap between two corrections counts only text that is not newer than both.
- Test: the scenario `replaced_unsaved_text_is_uploaded`
- Scenario: keep
