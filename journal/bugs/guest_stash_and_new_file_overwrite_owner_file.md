# A guest's stash and a new file at its path deleted the owner's text
- Status: fixed
- Scripts: `guest_stash_and_new_file_overwrite_owner_file`
- Finder: a model that tested the clients
- Symptom: The guest ran `git stash -u`, and wrote unrelated text to the same path before a scan. That was shared as an edit.
- Cause: Git's part of an edited file was found only by similar content.
- Fix: If a new stash has a file that unrelated content has replaced, git has first reset it to `HEAD`. An earlier version also matched a stash that was applied again or kept in the index (`applied_stash_and_edit_detach_guest`).
- Test: the scenario of the same name
