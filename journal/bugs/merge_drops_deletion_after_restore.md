# A merge drops a deletion after a stash and a restore
- Status: fixed
- Scripts: `merge_drops_deletion_after_restore`
- Finder: a model that tested clients
- Symptom: The owner stashed a line and recovered it with `cdg restore`. A fork's deletion of that line was then not merged.
- Cause: The stash counted as git's merge of that deletion.
- Fix: If the target lacks a change, a discard is no evidence that git has merged it.
- Test: the scenario `merge_drops_deletion_after_restore`
