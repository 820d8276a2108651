# An editor's save of another file makes a successful `Edit` call `inferred`, and holds it
- Status: fixed
- Kind: other
- Scripts: `save_during_edit_call_holds_proven_edit`
- Finder: a model that tested links
- Symptom: A save through `cdg lsp` between an agent's write and its closing hook left the agent's edit unproven.
- Cause: The save recorded the whole spool at once, because its own evidence was deleted afterwards.
- Fix: It waits in the spool like the watcher's scans, and keeps its evidence. Only the buffer's next change, or its closing, records it earlier.
- Test: the scenario
