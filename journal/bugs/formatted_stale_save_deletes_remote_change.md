# A stale save with format on save deleted a remote change
- Status: open
- Scripts: `formatted_stale_save_deletes_remote_change`
- Finder: a model that tested the clients
- Symptom: The editor changed the whitespace of every line, and a teammate's change of one of them was reverted.
- Cause: The reformatted line counted as a revision of the remote change.
- Fix: The lines are also compared without whitespace, quotes, commas and semicolons, unless the save is closer to the recorded text or has one of its insertions. A formatter that joins or splits the changed line still looks like a revision of it. An earlier version overlooked a kept change of whitespace (`save_with_remote_indentation_taken_for_stale`).
- Test: the scenario of the same name, an expected failure with `split`
