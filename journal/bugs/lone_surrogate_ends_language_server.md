# `cdg lsp` exits when a buffer has half of a surrogate pair
- Status: open
- Kind: crashes and hangs
- Known issue: `cdg lsp` exits when a buffer has half of a surrogate pair
- Advice: Restart the language server
- Scripts: `lone_surrogate_ends_language_server`
- Finder: a model that tested agents and editors
- Trigger: Rare. An editor whose strings are UTF-16 sends `\ud83d` without its second half in `didChange`. That is valid JSON. Shown with a scripted client.
- Symptom: It exits 1 with "unexpected end of hex escape". Hovers and the record of typing end for all buffers.
- Expected: The server keeps answering.
- Cause: crates/cdg/src/worktree/lsp.rs:123 ends the reader at any parse error. Confirmed by the error text.
- Elsewhere: Hooks handle this in `replace_lone_surrogates`. `cdg mcp` gave no answer in 3 s to a request with such a string.
- Fix: None yet.
- Test: the scenario, an expected failure
