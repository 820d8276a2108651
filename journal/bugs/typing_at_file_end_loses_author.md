# Typing loses its author if the first key adds or deletes the file's final newline
- Status: fixed
- Kind: wrong answers
- Scripts: `typing_at_file_end_loses_author`
- Finder: a model that tested the clients
- Trigger: Plain use with `cdg lsp`. The first key after an open or a save is Enter at the end of a file without a final newline, or Backspace on the final newline. The person types on and saves. The script does so during an agent's shell call.
- Symptom: The save is recorded from a diff, with author `unknown`, "possibly by a tool call". By reading, it also loses its keystrokes and its proof.
- Expected: "Typed in editor by user.", with an exact cause.
- Cause: read only. `cdg-worktree/src/editor/buffer.rs:332` takes the key for a reload, because `has_same_lines` (line 56) ignores the final newline. The next change makes that text the saved one (line 97), so the evidence's digest differs from the recorded text (`evidence.rs:211`).
- Fix: A change is no reload if the final newline of the buffer then differs from that of both the saved text and the disk.
- Test: the scenario
