# A pending `Edit` takes a person's equal line
- Status: open
- Scripts: `pending_edit_takes_line_of_person`
- Finder: a model that tested the clients and checkouts
- Symptom: While an `Edit` waited for permission, a person added elsewhere a line that it also states. That line was linked to the call as `exact`.
- Cause: A stated line matches anywhere in the file, because a formatter may move it.
- Fix: Requiring a change near the target was tried twice and undone: [inserted functions and sorted imports](inserted_function_loses_prompt.md) lost their prompts, which is far more common.
- Test: the scenario `pending_edit_takes_line_of_person`, an expected failure
