# A copied checkout can publish a truncation that its original holds
- Status: fixed
- Scripts: none
- Finder: the random workflow test, seed 2021
- Symptom: The owner's file is truncated and held, an agent's shell call inserts a line into it, and the checkout is copied. The copy runs tool calls and `git stash` before its first sync. After that sync, the branch lacks the truncated lines, although the owner drops its hold.
- Cause: A copy forgets its original's holds, and committed text was protected only in the scans after the copy. The shell call's spool entry predates the copy, so it was compared with the base without either protection, and the truncation was published as part of that call.
- Fix: The invariant is that a deletion that the original holds stays held in the copy, whichever scan reports it. The copy [writes its original's holds again](copy_gives_held_text_to_call.md) before it records anything.
- Test: `guessed_bases::a_copy_holds_its_originals_held_deletion_in_an_inherited_spool_entry`, and the seed in `reductions::a_copy_does_not_publish_a_truncation_that_its_original_holds`
