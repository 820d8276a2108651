# Restoring a file's old path removes its new path
- Status: fixed
- Scripts: `restore_removes_unnamed_path`
- Finder: a model that tested checkouts
- Symptom: The moved file and its later work left the disk.
- Cause: Both halves of a rename were undone if either path was named.
- Fix: If only the old path is named, it is created as a new file.
- Test: `unrelated_files::restoring_an_old_path_keeps_the_moved_file`
