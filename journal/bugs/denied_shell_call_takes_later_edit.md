# A denied shell call takes a person's later edit
- Status: fixed
- Scripts: `denied_shell_call_takes_later_edit`
- Finder: a model that tested the clients and checkouts
- Symptom: Beside a watcher, a save was linked to a denied `ls`, although the agent had completed another call since.
- Cause: A call without a closing hook counted as running until its turn ended, or for 15 minutes.
- Fix: In Claude Code it no longer does once a later writing call of its conversation has ended. Until then, [the wider bug](typing_linked_to_shell_call.md) applies.
- Test: the scenario `denied_shell_call_takes_later_edit`
- Scenario: keep
