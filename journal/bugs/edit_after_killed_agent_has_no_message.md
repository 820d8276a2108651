# An edit after an agent was killed has no message in blame
- Status: fixed
- Kind: other
- Scripts: `edit_after_killed_agent_has_no_message`
- Finder: a model that tested the fixes of redaction, private files and working directories
- Symptom: For 24 hours after an agent is killed in a call, the blame of a person's edit lists only candidates, and that of the file says "A message in thread".
- Cause: Such an edit has a link that counts only once the call completes, and so no `system` message. Before fe9a81eb, that lasted 15 minutes.
- Fix: The text of `cdg blame` describes such an edit. Its JSON has the candidates, and still no message ([decision](../unfinished-changes.md)).
- Test: the scenario
