# Typing in a file that a running shell call has changed is attributed to the agent
- Status: fixed
- Scripts: `typing_after_unscanned_change_linked_to_agent`
- Finder: a model that tested clients
- Symptom: Even with `cdg lsp`, typing is attributed to a running shell call that has already changed that file.
- Cause: `apply_evidence` in `editor/evidence.rs` needs the editor's previous text to be a recorded version, and a reload records nothing.
- Fix: At the first edit after a load or a reload, the server records the disk if the file differs from its index entry. Recording at the reload itself was rejected: a keystroke whose save overtakes its report looks like a reload. Cost: one scan at that edit. A save that overtakes even that report is still recorded from a diff, as without `cdg lsp`.
- Test: the scenario of the same name
