# Offline, `cdg blame` fails while the text of a message is not downloaded
- Status: open
- Kind: other
- Known issue: After an interrupted download, `cdg blame` of an edit whose message text has not arrived fails offline
- Advice: Complete the sync first, or use the RPC method `blame_file`
- Scripts: `blame_fails_while_text_is_pending`
- Finder: a model that read the journal for faults that the known issues omit
- Symptom: The command exits with 1 after it has tried to fetch the text.
- Cause: It needs the text of each message that it prints, which is [not on the machine](pending_text_unreadable_offline.md).
- Fix: None yet. It could print the delta and the ID of the message, as the viewer does.
- Test: the scenario, an expected failure
