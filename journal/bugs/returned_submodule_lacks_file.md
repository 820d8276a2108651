# A submodule that is checked out again lacks a file of the thread
- Status: fixed
- Scripts: `returned_submodule_lacks_file`
- Finder: a model that tested leases, revivals, submodules and holds without reading their code
- Symptom: A teammate's new file was on the branch, but not on disk, not held and not listed. Their next edit of it wrote it again. Without the scan in between, its removal is reported.
- Cause: The files of a submodule that is not checked out lose their index entries. A checkout compared only versions, so nothing wrote those that git did not restore.
- Fix: Each difference between the disk and the branch is recorded, held, written or listed. The paths are retained, and a checkout writes the missing ones once their submodule is recorded again.
- Test: the scenario, and `a_submodule_that_is_checked_out_again_gets_the_files_that_its_commit_lacks`
