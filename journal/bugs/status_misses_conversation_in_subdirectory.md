# `cdg status` misses an unrecorded conversation in a subdirectory
- Status: fixed
- Scripts: `status_misses_conversation_in_subdirectory`
- Finder: a model that tested the links from edits to prompts
- Symptom: No warning appeared although Claude Code had run there without hooks.
- Cause: Only the transcripts of the root were read.
- Fix: Transcripts of subdirectories count if their current directory is in the checkout.
- Test: `crates/cdg/tests/worktree/hook_settings.rs::status_reports_an_unrecorded_conversation_in_a_subdirectory`
