# A copy uploads an ignored directory that was moved before the copy
- Status: fixed
- Scripts: `copy_uploads_moved_ignored_directory`
- Finder: the random workflow test, seed 26176
- Symptom: After `mv build output` and `cp -a` of the checkout, the copy uploaded `output/output` on a held branch. The original listed it as not recorded.
- Cause: A moved private directory is found only by its inode, which a copy replaces. Every file of a copy is also born after the previous scan.
- Fix: A file is recorded only with proof that it is not private. In the first scan of a copy, an absent private directory may be anywhere, so it counts like an absent private file: the new files are listed.
- Test: the scenario
- Review: A model that wrote none of the fix found the same upload if the ignored path existed again, or only a part of the directory had moved. A copy with any private path now also lists a new file whose last write precedes the previous scan, as its original does by the birth time. [Without that time](copy_without_times_uploads_moved_file.md) the bug remains.
