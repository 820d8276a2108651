# Text that is overtyped before a save is stored whole, and uploaded
- Status: fixed
- Scripts: `overtyped_text_is_uploaded`
- Finder: a model that tested the links from edits to prompts
- Symptom: With `cdg lsp`, text that is overtyped before a save is stored whole, and uploaded.
- Cause: The limit of 5 characters applies to each run of deleted pieces, and overtyping gives runs of length 1.
- Fix: Corrections with at most 5 characters between them share the limit.
- Test: `crates/cdg/tests/worktree/editors.rs::overtyped_text_is_not_recorded`
