# A large "replace all" stalls `cdg lsp` for about a minute, so the save loses its author and is held
- Status: open
- Kind: crashes and hangs
- Known issue: A large "replace all" stalls `cdg lsp` for about a minute, so the save loses its author and is held
- Advice: Run `cdg resolve PATH`
- Scripts: `replace_all_stalls_language_server`
- Finder: a model that tested the clients
- Trigger: One `didChange` with 30,000 ranged changes of a 1.7 MB file, and a save 2 s later, beside a watcher. One match is in a teammate's line.
- Symptom: The server answers nothing for about 50 s (2,000 changes in 0.1 MB: 0.2 s; 20,000 in 1.1 MB: 19 s). The watcher records the save without the evidence: cause `unknown`, and a hold. The same change as one whole text took 24 s, with the same result.
- Expected: Exact typing, and no hold.
- Cause: each change costs the whole file: `find_offset` (crates/cdg/src/worktree/lsp.rs) walks the lines from the start, and `split_piece` and `replace_range` (cdg-worktree/src/editor/buffer.rs) walk and shift all pieces. Read only.
- Fix: None yet.
- Test: the scenario, an expected failure
