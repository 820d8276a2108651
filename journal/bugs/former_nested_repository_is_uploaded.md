# The files of a former nested repository are uploaded
- Status: fixed
- Scripts: `former_nested_repository_is_uploaded`
- Finder: a model that tested the clients and checkouts
- Symptom: When the `.git` of an untracked nested repository that predates the thread was removed, its files were uploaded.
- Cause: The list of older untracked files left out nested checkouts.
- Fix: Those checkouts are noted too. When a scan first finds files in one, they count as older than the thread.
- Test: the scenario `former_nested_repository_is_uploaded`
- Scenario: keep
