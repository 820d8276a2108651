# A revert restores text that a concurrent prompt has deleted too
- Status: fixed
- Finder: a model that tested `cdg revert` as a user
- Symptom: Two branches replaced one line, and were merged. Reverting one prompt put the old line beside the other's replacement, and ended the conflict. After two equal deletions, reverting one undid both.
- Cause: The other deletion is not in the difference between the prompt's result and the head.
- Fix: The revert also reads the text before the edit with all concurrent splices. Characters that those delete are a conflict, unless the prompt's replacement is all that remains there, as after `cdg resolve --source`.
- Test: `reverts::a_revert_does_not_restore_text_that_a_concurrent_prompt_has_deleted_too`
- Review: A model that did not write them checked the changed tests of `reverts`. The two messages still assert a conflict at the same line. The seeded test now reverts more prompts and expects the same texts, which is sound: a prompt that removes and rewrites a line is that line's writer.
