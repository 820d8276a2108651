# An agent's `sed -i` before another program counts as git's change
- Status: fixed
- Scripts: `sed_edit_before_tests_detaches_guest`
- Finder: a model that checked the fixes of checkouts
- Symptom: A call returns a file to content that git has with `sed -i`, and then runs tests and `git status`. A guest leaves its branch, and a merge omits the change.
- Cause: `has_final_replacement` accepts only brief reading commands after `sed -i`. It also takes the `1` of `2>&1` for a program.
- Fix: A file that was created before git's first read of `info/attributes` after the last scan is not git's, with or without a call (`git/write_times.rs`). In 100 of 100 trials each, `git restore` (also with `--source` and `-p`), `checkout`, `checkout-index`, `reset --hard` and `apply` read that file, and `git log` did not. `has_final_replacement` also skips `2>&1`. Cost: cdg creates that file if it is absent. [An earlier read](save_between_git_commands_detaches_guest.md) leaves the old result. Rejected: accepting any program [deleted the owner's work](restore_during_sed_call_deletes_owner_work.md) if that program ran `git restore`. The index alone is no evidence, since `git restore --source` does not replace it. Nor are the file's own times: its creation preceded its last write after every `sed -i`, but also after up to 18 of 100 writes by git on a loaded machine. A checkout resets the access time again after its own conversion of files. [Labels and holds](../git-labels.md) have since replaced this fix.
- Test: the scenario of the same name, `git_discards::a_discarded_hunk_of_the_owner_is_held_like_its_deletion`, and its counterpart `a_return_to_the_committed_blob_is_labelled_once_the_index_confirms_it`
