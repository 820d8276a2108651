# A pending `Edit` takes a person's equal line
- Status: fixed
- Scripts: `pending_edit_takes_line_of_person`
- Finder: a model that tested the clients and checkouts
- Symptom: While an `Edit` waited for permission, a person added elsewhere a line that it also states. That line was linked to the call as `exact`.
- Cause: A stated line matched anywhere in the file, because a formatter may move it.
- Fix: An edit states nothing about a change that leaves its target and the adjacent lines intact. If the file has its new text verbatim, it states only that. Cost: if a formatter moves all its new lines away before a scan, their cause is `unknown`.
- Test: the scenario `pending_edit_takes_line_of_person`
- Scenario: keep
