# An unlabelled discard of one's own lines is shared if they are written again before a scan
- Status: open
- Kind: data loss
- Known issue: If `git clean` or `git restore -p` removes your own shared lines, and before a scan you write text there that has one of their words, the other directories get the result as an ordinary edit. So they do if git restores committed lines, and you replace those by as many others
- Advice: `cdg restore --source REVISION PATH` brings the earlier text back
- Scripts: `rewritten_discard_is_shared`
- Finder: a model that tested holds with everyday workflows
- Symptom: A guest ran `git clean`, and created the removed file again with other text. The owner's file got that text.
- Cause: The disk, the index and the reflog are those of `rm` and the same write, or of an editor's save by a rename. The gate's model has this in 1 of 10,000 typical histories. A teammate's text is never affected.
- Fix: Partial. A replaced file that keeps no word of an uncommitted block, or of an uncommitted file, is held for both twins. A file that has kept its inode is never git's ([decision](../discards.md#discards-that-are-written-again)).
- Test: the scenario. `default` and `overwritten` are held twins, `similar` is the expected failure, and `twins` compares the evidence of A and B and restores the text
- Proof: Proposed as a limit, and rejected below. Let T be a shared uncommitted block, and E any edit of it. (A) An editor saves E by a rename. (B) `git diff | git apply -R` discards T, and the same editor saves E by a rename. `git apply` writes nothing in the git directory, and the second rename frees the inode that git created, so files, inodes' times, index, references and objects are equal. This holds for every E, so the only outcome that covers all of B is to hold every such edit of one's own uncommitted text. The prototype measured 5.0% needless holds for that, above the limit of 3%.
- Safe outcome: The other directories get exactly the text that the writer saved last, which replaces only the writer's own lines. `cdg log` and `cdg show` have the replaced text, and `cdg restore --source REVISION PATH` brings it back. No notice is printed.
- Review: A model that wrote none of it rejects the limit, so the bug stays open. (1) The outcome is silent: the other directories get no notice, so nobody knows to restore. (2) The proof shows that the twins cannot be told apart, but not that a safe outcome is impossible: it names one, the hold, and rejects it for its cost. (3) Reversing it needs the revision, which takes a second command. (4) The evidence of `git clean` and of an edit is not known to be equal: `twins` compares neither access times nor the files, and runs `git clean` where the proof has `git apply`. The changed expectation of `overwritten` is right, since its twin must be held.
