# A stale save with format on save deleted a remote change
- Status: fixed
- Scripts: `formatted_stale_save_deletes_remote_change`
- Finder: a model that tested the clients
- Symptom: The editor changed the whitespace of every line, and a teammate's change of one of them was reverted.
- Cause: The reformatted line counted as a revision of the remote change.
- Fix: The lines are also compared without whitespace, quotes, commas and semicolons, unless the save is closer to the recorded text or has one of its insertions. Lines that the save has only joined or split are replaced by the older ones for that comparison. An earlier version overlooked a kept change of whitespace (`save_with_remote_indentation_taken_for_stale`).
- Test: the scenario of the same name
