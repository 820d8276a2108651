# A pending `Edit` took a person's equal line
- Status: fixed
- Scripts: `pending_edit_takes_line_of_person`
- Finder: a model that tested the clients and checkouts
- Symptom: While an `Edit` waited for permission, a person added elsewhere a line that it also states. That line was linked to the call as `exact`.
- Cause: A stated line matches anywhere in the file, because a formatter may move it.
- Fix: Requiring a change near the target was tried twice and undone: [inserted functions and sorted imports](inserted_function_loses_prompt.md) lost their prompts. Now a call loses a line only on evidence that it wrote another: its target is unchanged while it is open or until a later scan, or the file has gained more copies than it adds. Of those copies, it keeps the one amid the other lines of its edit.
- Test: the scenario of the same name
