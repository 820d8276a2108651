# An unlabelled discard of one's own lines is shared if they are written again before a scan
- Status: fixed
- Scripts: `rewritten_discard_is_shared`
- Finder: a model that tested holds with everyday workflows
- Symptom: A guest ran `git clean`, and created the removed file again with other text. The owner's file got that text.
- Cause: The disk, the index and the reflog are those of `rm` and the same write, or of an editor's save by a rename. The gate's model has this in 1 of 10,000 typical histories. A teammate's text is never affected.
- Fix: A replaced file that keeps no word of an uncommitted block is held for both twins. Any other replacement of shared uncommitted content is published with a mark, and each directory that loses the content lists it with the command that restores it ([decision](../discards.md#notices-of-replaced-content)). A file that has kept its inode is never git's.
- Test: the scenario. `default` and `overwritten` are held twins; `similar`, `restored` and `binary` run both twins and their restore command. The gate's model fails if a discard is shared without a notice.
- Twins: Proposed as a limit without a notice, and rejected below. Let T be a shared uncommitted block, and E any edit of it. (A) An editor saves E by a rename. (B) `git diff | git apply -R` discards T, and the same editor saves E by a rename. `git apply` writes nothing in the git directory, and the second rename frees the inode that git created, so files, inodes' times, index, references and objects are equal. This holds for every E, so the only outcome that covers all of B is to hold every such edit of one's own uncommitted text. The prototype measured 5.0% needless holds for that, above the limit of 3%.
- Review: A model that wrote none of it rejected that limit. (1) The outcome is silent: the other directories get no notice, so nobody knows to restore. (2) The proof shows that the twins cannot be told apart, but not that a safe outcome is impossible: it names one, the hold, and rejects it for its cost. (3) Reversing it needs the revision, which takes a second command. (4) The evidence of `git clean` and of an edit is not known to be equal: `twins` compares neither access times nor the files, and runs `git clean` where the proof has `git apply`. The changed expectation of `overwritten` is right, since its twin must be held.
- Second review: A model that wrote none of the fix accepted the closure, after [a correction](notice_command_discards_later_edits.md). The evidence is equal: after `git clean` and after `git diff | git apply -R`, every other path had its inode, modification time, change time and content. Only access times can differ, and any reader changes those. The fix had deleted that comparison from the scenario, which has it again. It uses `git diff-files`, because `git diff` may refresh the index, with or without a discard. `similar` is no weakening: a hold contradicted its twin, which the old `twins` case expected to be shared, and it now asserts the notice and its reversal for both. The outcome is visible in `cdg sync`, `cdg watch` and `cdg status`. Beside a background watcher only `cdg status` shows it, since no hook, editor or viewer does. Release 0.3.1 neither marks such a save nor shows a notice.
