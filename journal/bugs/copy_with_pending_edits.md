# A copied checkout loses its pending edits
- Status: fixed
- Scripts: none
- Finder: a model that checked the fixes of copies
- Symptom: A call created a file, `mv` renamed it, and the checkout was copied: the file left both disks. A pending edit that the original stashed and popped left its disk in 5 of 8 runs. After the first fix of copies, a rename that the original had recorded as a creation gave `PATH~ID`.
- Cause: The copy recorded the creation again, took the original's file as the base of the new path, and recorded a removal, which then applied to both. The engine deleted the popped text as a duplicate of the copy's, and the recorder deleted the copy's because of the stash. The first fix paired a move whatever file the thread had at the new path.
- Fix: A move to a path that the thread has changed is recorded if the thread's file there once had the old path, and is another file or explains nothing. A side counts as showing a line that the engine has just deleted from it as a duplicate.
- Test: `crates/cdg/tests/worktree/duplicates.rs::a_copy_keeps_a_pending_file_that_was_renamed_and_a_pending_edit_that_was_stashed`
