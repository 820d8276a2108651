# A guest's `git restore` after a rename reached the owner
- Status: fixed
- Scripts: none
- Finder: a model that fixed checkouts
- Symptom: A guest ran `mv FILE COPY; git restore FILE` with no scan between. The owner's `FILE` lost the guest's uncommitted lines.
- Cause: `list_renamed_paths` exempted the old path of a renamed file from the search for git's writes.
- Fix: It does not if that path has the content that git's index had at the last scan. The current index would also match a rename, a new file with some of the old lines, and `git add`. [Labels and holds](../git-labels.md) have since replaced this fix.
- Test: `git_discards::a_return_to_the_committed_blob_is_labelled_once_the_index_confirms_it`
