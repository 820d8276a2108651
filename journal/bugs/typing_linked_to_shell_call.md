# A person's save during an agent's `sleep 1` is attributed to the agent
- Status: fixed
- Scripts: `typing_linked_to_shell_call`
- Finder: a model that tested the documented limits
- Symptom: A person's save during an agent's shell call is attributed to the agent, as `inferred`.
- Cause: A single running shell call is taken as the cause of any change.
- Fix: A save during `make test` leaves the same hooks and files as a write by `make generate`, so no rule can tell them apart. Both are `inferred`, never `exact`. A command that cannot write leaves the cause `unknown`, and `cdg lsp` records the evidence that makes a save exactly the person's. Linking a call only if it names the file or the text was tried and undone: every formatter and generator lost its link, and 9 of 404 tests of checkouts failed.
- Test: the scenario of the same name, which runs both twins
