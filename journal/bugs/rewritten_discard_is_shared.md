# An unlabelled discard of one's own lines is shared if they are written again before a scan
- Status: open
- Kind: data loss
- Known issue: If `git clean` or `git restore -p` removes your own shared lines, and you write the same lines or file again before a scan, the other directories get the result as an ordinary edit
- Advice: `cdg restore --source REVISION PATH` brings the earlier text back
- Scripts: `rewritten_discard_is_shared`
- Finder: a model that tested holds with everyday workflows
- Symptom: A guest ran `git clean`, and created the removed file again with other text. The owner's file got that text.
- Cause: The disk, the index and the reflog are those of `rm` and the same write, or of an editor's save by a rename. The gate's model has this in 1 of 10,000 typical histories. A teammate's text is never affected.
- Fix: None. Holding both twins means holding every unproven replacement of one's own lines in a shared branch, which raised needless holds from 2.0% to 5.0% in the prototype.
- Test: the scenario, whose default case is an expected failure and whose case `overwritten` is its twin
