# `list_changes` gave a merged line to an unrelated message
- Status: fixed
- Scripts: `list_changes_misattributes_merged_line`
- Finder: a model that tested the core
- Symptom: After a merge by path, a fork's line was listed for the fork's last message, and not for its prompt.
- Cause: A merge copies the line with an origin, and with the cause of its marker. `list_changes` compared only the cause.
- Fix: For text that a merge has copied, it compares the origin's message. This also corrects stored merges.
- Test: the scenario of the same name
