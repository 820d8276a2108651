# A rotated key is overwritten with asterisks, or its file stops being recorded
- Status: open
- Scripts: `redaction_masks_rotated_key`
- Finder: a model that tested the documented limits
- Symptom: After the redaction of keys that were written in short pieces, a new key was masked or not recorded.
- Cause: Digests identified only pieces of at least half a range. Other ranges mask any text of their length.
- Fix: The adjacent erased pieces that one actor wrote in a file also get one digest. Remaining: pieces that were written out of order or by several actors are still not identified. The scenario, an expected failure, writes them out of order.
- Test: `crates/cdg/tests/worktree/secrets/extent.rs::a_key_that_replaces_one_of_small_pieces_is_recorded`
