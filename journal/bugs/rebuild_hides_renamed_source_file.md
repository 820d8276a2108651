# A rebuild still keeps a renamed file, or one with a license header, out of the thread
- Status: fixed
- Kind: data loss
- Scripts: `rebuild_hides_renamed_source_file`
- Finder: a model that tested the fixes of deferred changes, ignored files and revert
- Symptom: After `mv src/cart.js src/basket.js; sed -i ...; rm -rf dist`, the guest has no source file. The fix of `rebuild_hides_new_source_file` covers only a move that keeps the name. 0.4.0 passes; f474dcea fails too.
- Cause: b6538abe and 6d98beea. A compiler's output resembles its source, and `moved_names` exempts only an equal name. Text that recorded files have too counts as evidence. The old path's removal is recorded although the new path is listed.
- Fix: Text that the thread already has is no evidence. A new file is recorded if recorded files explain its name and its resemblance, and it has no other text of the removed file ([decision](../ignored-copies.md)).
- Test: the scenario, with five cases
