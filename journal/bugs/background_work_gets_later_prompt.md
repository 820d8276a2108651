# Background work got a later prompt
- Status: fixed
- Scripts: `background_work_gets_later_prompt`
- Finder: a model that tested the clients with interactive Claude Code
- Symptom: The edits of a background subagent that a skill or a workflow had started, or that outlived `/clear`, were linked as `exact` to the person's next prompt.
- Cause: Only `Agent` counted as starting a subagent, and subagents and tasks were looked up by session. The fallback was the main conversation's current turn.
- Fix: `Skill` names its subagent, and `Workflow` its run. Claude Code's IDs are looked up in earlier sessions too. A subagent without a known call keeps the prompt of its first hook.
- Test: the scenario of the same name
