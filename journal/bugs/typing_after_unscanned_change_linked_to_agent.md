# Typing in a file that a running shell call has changed is attributed to the agent
- Status: open
- Scripts: `typing_after_unscanned_change_linked_to_agent`
- Finder: a model that tested clients
- Symptom: Even with `cdg lsp`, typing is attributed to a running shell call that has already changed that file.
- Cause: `apply_evidence` in `editor/evidence.rs` needs the editor's previous text to be a recorded version, and a reload records nothing.
- Fix: none attempted.
- Test: `tests/scenarios/links/typing_after_unscanned_change_linked_to_agent.py`, an expected failure
