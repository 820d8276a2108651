# Removing a watched directory deletes its files in other checkouts
- Status: fixed
- Scripts: `removing_watched_directory_deletes_peer_files`
- Finder: a model that tested checkouts
- Symptom: During an `rm -rf` of a guest or a fork, the watcher recorded the first removals as edits.
- Cause: It waited 1 s from the first removal, whether or not the program had ended.
- Fix: The watcher records removals only after they have stopped for 1 s, or 10 s if a directory is gone, and no other process has one of the directories open (`RemovalTracker`). Cost: that directory's live sync pauses meanwhile, once for up to 5 minutes if an unrelated process keeps a directory open. A hook or command that scans the directory during the removal still records it.
- Test: `guessed_bases::the_watcher_records_a_removal_only_after_its_program_has_left_the_directory`
