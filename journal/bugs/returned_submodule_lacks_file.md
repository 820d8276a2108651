# A submodule that is checked out again lacks a file of the thread
- Status: open
- Kind: wrong answers
- Known issue: After `git submodule deinit --force`, a scan and `git submodule update --init`, a file of the thread that the submodule's commit lacks stays missing from the disk until it changes again. `cdg status` and `cdg sync` report no difference
- Advice: Commit such files in the submodule before `git submodule deinit`
- Scripts: `returned_submodule_lacks_file`
- Finder: a model that tested leases, revivals, submodules and holds without reading their code
- Symptom: A teammate's new file was on the branch, but not on disk, not held and not listed. Their next edit of it wrote it again. Without the scan in between, its removal is reported.
- Cause: Not confirmed in the code. The file seems to remain marked as not checked out when the submodule returns.
- Fix: None yet. The invariant is that each difference between the disk and the branch is recorded, held, written or listed.
- Test: the scenario, an expected failure
