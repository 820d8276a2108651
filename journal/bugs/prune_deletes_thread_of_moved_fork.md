# Pruning deletes the thread of a moved fork
- Status: fixed
- Scripts: `prune_deletes_thread_of_moved_fork`
- Finder: a model that tested checkouts
- Symptom: Pruning deletes the thread of a moved fork.
- Cause: `prune_thread` took an absent directory for a removed one, and deleted its state.
- Fix: An absent directory keeps the thread's name, its branch and its version, without the file index or any file text; a first version kept its replaced files, which no redaction reached. If it returns, its next sync downloads the thread, and it continues as a guest. Keeping the store instead would never free the threads of removed worktrees. Cost: some kilobytes for each removed directory.
- Test: `repository::a_moved_fork_downloads_its_pruned_thread_again`
