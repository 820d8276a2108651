# `cdg init` with the name of a pruned thread rewrites the user's files
- Status: fixed
- Scripts: `return_to_pruned_thread_garbles_files`
- Finder: a model that tested the operator's tools
- Symptom: One thread changed `RATE = 7` to 8, and the next to 9. After the first was pruned, `cdg init` with its name and `cdg sync` left `RATE = 89`, a path collision and a revived file.
- Cause: Pruning kept no trace of the thread. The new one had the same name and commit, so it counted as a concurrent start by another checkout, and was merged.
- Fix: Pruning reserves the name in the repository, so the new thread gets a suffix, as it already did after `HEAD` had moved. Costs: one small file for each pruned thread; `cdg init` no longer continues a pruned thread, even if the files are unchanged. Threads that earlier releases have pruned left no trace, and still count as another checkout's. Rejected: continuing the thread needs the network and the directory's capture database, which has samples of private text and grows with the repository.
- Test: the scenario `return_to_pruned_thread_garbles_files`
