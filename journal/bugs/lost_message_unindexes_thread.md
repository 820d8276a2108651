# Lost message text removes its thread from the index
- Status: open
- Scripts: `lost_message_unindexes_thread`
- Finder: a model that tested the operator's tools
- Symptom: If a restore loses a message's text, search omits the whole thread, with a warning.
- Cause: The extraction probably fails at the first prompt without text, and stores nothing.
- Fix: none yet.
- Test: `tests/scenarios/operations/lost_message_unindexes_thread.py`, an expected failure
