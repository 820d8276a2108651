# `cdg lsp` exits on one file's bytes, and loses hover when its executable is replaced
- Status: fixed
- Scripts: `language_server_stops_answering`
- Finder: a model that tested git and operating system settings
- Symptom: `cdg lsp` exits on a buffer that is not valid UTF-8, and loses hover when its executable is replaced.
- Cause: The reader ends at a message that is not UTF-8. Each hover calls `current_exe()`, which names a deleted file after an upgrade.
- Fix: Messages are decoded lossily, and the path of the executable is read at startup.
- Test: `tests/scenarios/environment/language_server_stops_answering.py`
- Scenario: keep
