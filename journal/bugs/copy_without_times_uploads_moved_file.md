# A copy uploads a moved private file that has a new modification time
- Status: open
- Kind: security
- Known issue: If you move a file out of an ignored path that still exists, and copy the checkout before the next scan, the copy uploads that file if it has a new modification time, as after `cp -r` or an edit
- Advice: Run `cdg status` before copying a checkout, or ignore the file by name
- Scripts: `copy_without_times_uploads_moved_file`
- Finder: a model that tested [the fix for moved directories](copy_uploads_moved_ignored_directory.md)
- Symptom: After `mv build/key key` and `cp -r`, the copy uploaded `key` on a held branch. The original lists it as not recorded.
- Cause: The copy has no inode, birth time or modification time that tells it from a new file.
- Fix: None yet. Listing every new file in the first scan of a copy with any private path closed the leak, but also listed renamed and edited files. The random workflow test then failed for seeds 15286, 31047 and 31098, with a missing line, a doubled one and a lost prompt, so it was not kept.
- Test: the scenario, an expected failure
