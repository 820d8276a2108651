# A git discard with a second write replaces a teammate's copy of uncommitted text
- Status: open
- Kind: data loss
- Known issue: If a guest discards shared uncommitted text with git, and writes similar text there before the next scan, the other checkouts lose the earlier text. It stays in the history
- Advice: Run the command that `cdg status` lists under `REPLACED`
- Scripts: `discard_with_second_write_replaces_shared_text`
- Finder: a model that read the journal for faults that the known issues omit
- Symptom: After a guest's `git clean` and a new `draft.txt`, the owner's file has the new text. The gate's model has this in 129 of 10,000 hostile histories.
- Cause: The disk has the same evidence as after an editor's save by a rename. The [earlier fix](rewritten_discard_is_shared.md) only adds a notice.
- Fix: None yet. Holding every such save was measured at 5.0% needless holds, against a limit of 3%. It would also change the twins of `rewritten_discard_is_shared`. Holding only a file that was created at its path, and not renamed to it, would pass this scenario. It was not built: Vim saves that way, and a discard before any other editor's save would still be shared.
- Test: the scenario, an expected failure
