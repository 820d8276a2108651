# An agent's `sed -i` counted as git's change before `git status`
- Status: fixed
- Scripts: none
- Finder: a model that tested the clients
- Symptom: A call undid an edit with `sed -i` and ran `git status`. A merge omitted that change, and a guest left its branch.
- Cause: The file was replaced by content that git had. A call that names the file ruled git out only if it also staged or committed.
- Fix: `sed -i` or `perl -i` on that file does so too, if no running git command writes files and [nothing else follows it](restore_during_sed_call_deletes_owner_work.md). Other programs, such as a test runner, may only read the file while a person restores it. [Labels and holds](../git-labels.md) have since replaced this fix.
- Test: `git_discards::a_return_to_the_committed_blob_is_labelled_once_the_index_confirms_it`
