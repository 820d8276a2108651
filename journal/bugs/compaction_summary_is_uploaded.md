# The summary of `/compact` was uploaded
- Status: fixed
- Scripts: `compaction_summary_is_uploaded`
- Finder: a model that tested the clients with interactive Claude Code
- Symptom: The summary, which can quote ignored files, was recorded as a second final reply. So was the answer to a side question.
- Cause: Claude Code reports each as the reply of a subagent.
- Fix: The reply of a subagent that has no starting call and no earlier hook is not recorded.
- Test: the scenario of the same name
