# Lost message text removes its thread from the index
- Status: fixed
- Scripts: `lost_message_unindexes_thread`
- Finder: a model that tested the operator's tools
- Symptom: If a restore loses a message's text, search omits the whole thread, with a warning.
- Cause: The extraction failed at the first delta whose transcript the cluster lacked.
- Fix: Such a message has no text and the latest known time. The thread stays pending, so answers report the gap, and text that returns is indexed.
- Test: `tests/scenarios/operations/lost_message_unindexes_thread.py`
- Scenario: keep
