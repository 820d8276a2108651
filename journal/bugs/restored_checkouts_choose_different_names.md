# After a restore, the checkouts of one thread choose different names
- Status: fixed
- Scripts: `restored_checkouts_choose_different_names`
- Finder: a model that checked recent fixes
- Symptom: A thread's name was taken after a restore. Its checkouts took different names if only one had a redaction, or the first message of a new store.
- Cause: The first fix of [restore_merges_unchecked_threads](restore_merges_unchecked_threads.md) derived the suffix from the first delta, which can be any delta without parents.
- Fix: The suffix is the first commit again. Without one, it is the actor that created the first file. Checkouts that disagree on that commit or file still choose different names.
- Test: the scenario `restored_checkouts_choose_different_names`
