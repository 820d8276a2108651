# A person's save during an agent's `sleep 1` is attributed to the agent
- Status: open
- Kind: wrong answers
- Known issue: A person's save during an agent's shell call that could write, such as `make test`, is attributed to the agent, as `inferred`
- Advice: Use `cdg lsp`
- Scripts: `typing_linked_to_shell_call`
- Finder: a model that tested the documented limits
- Symptom: A person's save during an agent's shell call is attributed to the agent, as `inferred`.
- Cause: A single running shell call is taken as the cause of any change.
- Fix: Partial. A command that consists of programs which cannot write, such as `sleep`, `tail` and `grep`, leaves the cause `unknown`. A save during `make test` leaves the same evidence as a write by `make generate`. Linking a call only if it names the file or the text was tried and undone: every formatter and generator lost its link, and 9 of 404 tests of checkouts failed.
- Test: the scenario `typing_linked_to_shell_call`, whose case `python3 --version` is an expected failure
