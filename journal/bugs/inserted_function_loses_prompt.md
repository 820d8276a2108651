# An inserted function loses its prompt
- Status: fixed
- Scripts: `inserted_function_loses_prompt`, `sorted_import_loses_prompt`
- Finder: a model that checked the fixes of checkouts
- Symptom: A function that an `Edit` added before a blank line had no cause, in a CRLF file or after a formatter. No release has this bug.
- Cause: [An earlier fix](pending_edit_takes_line_of_person.md) compared only one line on each side of the target.
- Fix: That fix is undone. Comparing more lines still left an import without a cause after a formatter had sorted it.
- Test: the scenario `inserted_function_loses_prompt`
- Scenario: keep
