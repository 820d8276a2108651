# A scheduled prompt was recorded as the person's
- Status: fixed
- Scripts: `scheduled_prompt_credited_to_person`
- Finder: a model that tested the clients with interactive Claude Code
- Symptom: Blame ended at a `user` message that the model had scheduled for itself with `CronCreate`.
- Cause: Only markup identified the prompts that an agent submits, and this one has none.
- Fix: A prompt that the last turn end has listed as scheduled, and that is due, continues the turn that scheduled it.
- Test: the scenario of the same name
