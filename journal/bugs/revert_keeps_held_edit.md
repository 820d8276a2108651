# `cdg revert` reports success, but its prompt's held edits stay on disk
- Status: fixed
- Kind: wrong answers
- Scripts: `revert_keeps_held_edit`
- Finder: a model that tested checkouts
- Trigger: An agent's `sed` deletes a teammate's line, which is held, and changes another line. Revert that prompt. Plain use.
- Symptom: "Reverted 1 file", status 0, and no mention of the hold. The teammate's line is still missing on this disk, and the hold can still be accepted. If all edits are held, the error says that the message "has changed no file on this branch".
- Expected: The file is as before the prompt, or the output names the hold, as `fork`, `merge` and `export git` do.
- Cause: The edits were read at the head, which has no held changes.
- Fix: They are read with the holds. A hold that the revert undoes completely is dropped, and one that it would undo in part is a conflict. Cost: undoing the revert does not restore a dropped hold, and a warning says so.
- Test: the scenario
