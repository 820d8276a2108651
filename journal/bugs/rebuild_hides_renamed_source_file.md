# A rebuild still keeps a renamed file, or one with a license header, out of the thread
- Status: open
- Kind: data loss
- Summary: If one command renames and edits a source file and removes its build output, teammates lose the old file and do not get the new one. A short new file with the output's license header is not recorded either.
- Known issue: If a build removes an ignored output while a source file with similar text gets a new name or is created, that file is listed instead of recorded. After a rename, teammates have neither file
- Advice: Run `cdg add` for the file that `cdg status` lists
- Scripts: `rebuild_hides_renamed_source_file`
- Finder: a model that tested the fixes of deferred changes, ignored files and revert
- Symptom: After `mv src/cart.js src/basket.js; sed -i ...; rm -rf dist`, the guest has no source file. The fix of `rebuild_hides_new_source_file` covers only a move that keeps the name. 0.4.0 passes; f474dcea fails too.
- Cause: b6538abe and 6d98beea. A compiler's output resembles its source, and `moved_names` exempts only an equal name. Text that recorded files have too counts as evidence. The old path's removal is recorded although the new path is listed.
- Fix: None yet. 1061f862 recorded a file that had none of the output's unrecorded text at the last scan. That part was undone, because it [uploaded a password that was saved after that scan](filled_template_leaves_ignored_directory.md). See [the options](../ignored-copies.md).
- Test: the scenario, an expected failure
