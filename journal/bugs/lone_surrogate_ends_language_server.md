# `cdg lsp` exits when a buffer has half of a surrogate pair
- Status: fixed
- Kind: crashes and hangs
- Scripts: `lone_surrogate_ends_language_server`
- Finder: a model that tested agents and editors
- Trigger: Rare. An editor whose strings are UTF-16 sends `\ud83d` without its second half in `didChange`. That is valid JSON. Shown with a scripted client.
- Symptom: It exits 1 with "unexpected end of hex escape". Hovers and the record of typing end for all buffers.
- Expected: The server keeps answering.
- Cause: crates/cdg/src/worktree/lsp.rs:123 ends the reader at any parse error. Confirmed by the error text.
- Fix: The server replaces half of a pair by U+FFFD, with the function that hooks use. That keeps the UTF-16 offsets. `cdg mcp` still does not answer such a request.
- Test: the scenario
