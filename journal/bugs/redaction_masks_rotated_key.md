# A rotated key is overwritten with asterisks, or its file stops being recorded
- Status: fixed
- Scripts: `redaction_masks_rotated_key`
- Finder: a model that tested the documented limits
- Symptom: After the redaction of keys that were written in short pieces, a new key was masked or not recorded.
- Cause: Digests identified only pieces of at least half a range. Other ranges mask any text of their length.
- Fix: The erased pieces that are adjacent in a file also get one digest, in whichever order and by whichever actors they were written. The document gives their order, at each branch head and at the version of the last piece. A first fix joined only the pieces that one actor had written in order. Cost: a repository's store loads its document when it erases several pieces of one file.
- Test: `crates/cdg/tests/worktree/secrets/extent.rs::a_key_that_replaces_one_of_small_pieces_is_recorded`, `a_key_that_replaces_one_of_unordered_pieces_of_several_actors_is_recorded`
