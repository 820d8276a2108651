# `/clear` uploaded the input of a running call
- Status: fixed
- Scripts: `clear_uploads_input_of_background_call`
- Finder: a model that tested the clients with interactive Claude Code
- Symptom: The input of a background command was uploaded at `/clear`, before the command wrote its argument to an ignored file.
- Cause: Every `SessionEnd` counted as the end of all tasks.
- Fix: After `/clear` or `/resume`, a call stays open, and moves to the session that names its task. If another turn ends first without listing it, its input is omitted.
- Test: the scenario of the same name
