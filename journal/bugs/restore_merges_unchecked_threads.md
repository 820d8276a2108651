# After a restore, unrelated threads of one name still merge through `cdg rpc` or without a commit
- Status: fixed
- Scripts: `restore_merges_unchecked_threads`
- Finder: the model that fixed the wider bug; a model that listed the known issues reproduced it
- Symptom: A restore lost a thread, and an unrelated one took its name. After the first one's sync, a clone had the files of both.
- Cause: `cdg rpc` on a checkout's store does not check the name. The check compares imports, which a repository without a commit lacks. The fix of [the wider bug](restore_merges_unrelated_threads.md) left this trigger.
- Fix: Two threads are unrelated if they share no delta and the host's was recorded by a checkout. A thread without a commit takes the actor that created its first file as its suffix. `cdg rpc` recognizes a checkout's store, and claims its name on a background thread while the sync waits, also before the first upload. If the thread must take another name, the sync fails and names it: a success would claim that the requested name has the deltas. Cost: as for `cdg sync`, one more download. A Rust program that opens a checkout's store with `Store::open` must call `LocalThread::add_name_claims`.
- Test: the scenario `restore_merges_unchecked_threads`. It required the RPC `sync` to succeed; now it requires that error, and checks the files of both threads.
