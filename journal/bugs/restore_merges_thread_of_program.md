# After a restore, a checkout merges with a program's unrelated thread
- Status: fixed
- Scripts: `restore_merges_thread_of_program`
- Finder: a model that checked fixes
- Symptom: If a restore loses a checkout's thread, and an unrelated one that only a program writes takes its name, the two are merged.
- Cause: The fix of [restore_merges_unchecked_threads](restore_merges_unchecked_threads.md) counts the host's thread as unrelated only if a checkout recorded it. A program may also have meant to write to the lost thread.
- Fix: A name alone never joins histories: after a restore, the host's thread is unrelated if it shares no delta, whoever wrote it. A program that meant to extend the lost thread sends the same requests, so it gets a separate thread too. Nothing is lost, and the checkout prints its new name.
- Test: the scenario, and `restored_thread_splits_after_rpc_file` for both intentions
