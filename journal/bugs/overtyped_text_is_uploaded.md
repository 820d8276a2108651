# Text that is overtyped before a save is stored whole, and uploaded
- Status: open
- Scripts: `overtyped_text_is_uploaded`
- Finder: a model that tested the links from edits to prompts
- Symptom: With `cdg lsp`, text that is overtyped before a save is stored whole, and uploaded.
- Cause: The limit of 5 characters applies to each run of deleted pieces, and overtyping gives runs of length 1. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/links/overtyped_text_is_uploaded.py`, an expected failure
