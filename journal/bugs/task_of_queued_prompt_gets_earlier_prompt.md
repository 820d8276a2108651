# The task of a queued prompt got the earlier prompt
- Status: fixed
- Scripts: `task_of_queued_prompt_gets_earlier_prompt`
- Finder: a model that checked the fixes of hooks
- Symptom: The turn of its notification was linked to the wrong prompt. No release has this bug.
- Cause: After [the fix of queued prompts](queued_prompt_takes_running_edit.md), the transcript corrected a call's prompt, but not its task's.
- Fix: `complete_link` corrects both.
- Test: the scenario of the same name
