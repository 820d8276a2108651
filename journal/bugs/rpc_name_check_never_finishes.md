# An RPC sync times out while its name check downloads
- Status: fixed
- Scripts: `rpc_name_check_never_finishes`
- Finder: a model that checked recent fixes
- Symptom: After a restore, a sync of a checkout's store of 10 MB at 250 kB/s failed for lack of progress, in every new process.
- Cause: The progress of the name check that [restore_merges_unchecked_threads](restore_merges_unchecked_threads.md) added did not reach the request.
- Fix: Each 8 KiB of that download counts as progress of the sync.
- Test: the scenario `rpc_name_check_never_finishes`
