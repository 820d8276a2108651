# After a prompt's hook fails on a full disk, blame links that turn's edits to the previous prompt, as `exact`
- Status: fixed
- Kind: wrong answers
- Scripts: `full_disk_links_edit_to_previous_prompt`
- Finder: a model that tested blame
- Trigger: With Gemini CLI, turn 1 ends normally. The disk is full when prompt 2 is submitted, and has space again before the agent edits.
- Symptom: `cdg blame` names prompt 1, with the certainty `exact`. Only this machine's `cdg status` says that a hook failed.
- Expected: Prompt 2, or no prompt.
- Cause: An event without a turn ID took its conversation's last recorded prompt, although a later prompt's hook had failed.
- Fix: The hook of a prompt without a turn ID creates an empty marker file, and removes it once the prompt is saved. So a killed hook leaves one too. The recorder drops that conversation's earlier prompts for the events after a marker. Dropping a prompt at the end of its turn was rejected: another hook can make the agent continue, and the turn's end fails on a full disk too. If not even an empty file can be created, the link is still wrong.
- Test: the scenario
