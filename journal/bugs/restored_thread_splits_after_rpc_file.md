# After a restore, a file from a new RPC store makes the thread's checkout leave
- Status: fixed
- Scripts: `restored_thread_splits_after_rpc_file`
- Finder: a model that checked recent fixes
- Symptom: A program created a file in a lost thread before its checkout returned, and the checkout took another name.
- Cause: The first fix of [restore_merges_unchecked_threads](restore_merges_unchecked_threads.md) took any file for evidence of another checkout.
- Fix: At first, only an import or a message of the recorder counted as such evidence. That caused [the opposite bug](restore_merges_thread_of_program.md), whose history has the same requests. Now both get two complete threads, and the checkout prints its new name.
- Test: the scenario `restored_thread_splits_after_rpc_file`, which runs both histories
