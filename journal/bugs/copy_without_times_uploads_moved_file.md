# A copy uploads a moved private file that has a new modification time
- Status: fixed
- Kind: security
- Scripts: `copy_without_times_uploads_moved_file`
- Finder: a model that tested [the fix for moved directories](copy_uploads_moved_ignored_directory.md)
- Symptom: After `mv build/key key` and `cp -r`, the copy uploaded `key` on a held branch. The original lists it as not recorded.
- Cause: The copy has no inode, birth time or modification time that tells it from a new file.
- Fix: The copy also has the [inventory of ignored directories](moved_and_saved_ignored_file_is_uploaded.md), which shows the removal, with the limits described there. An earlier attempt listed every new file in the first scan of a copy with any private path. That also listed renamed and edited files, and the random workflow test failed for seeds 15286, 31047 and 31098.
- Test: the scenario
