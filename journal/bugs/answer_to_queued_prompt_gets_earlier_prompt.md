# The answer to a queued prompt got the earlier prompt
- Status: fixed
- Scripts: `answer_to_queued_prompt_gets_earlier_prompt`
- Finder: a model that checked the fixes of hooks
- Symptom: If no call followed a queued prompt, the final reply had the wrong parent. No release has this bug.
- Cause: After [the fix of queued prompts](queued_prompt_takes_running_edit.md), only a call showed that the model had received one.
- Fix: The end of a turn looks its queued prompts up in the transcript.
- Test: the scenario of the same name
