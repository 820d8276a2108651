# Some edits are not recorded
- Status: open
- Kind: data loss
- Known issue: An edit that is overwritten or discarded before any scan is not in the thread, unless a commit or a remaining stash has it. Only git keeps a stashed untracked file that no scan saw, and an unscanned stash or commit that changes a file with a redaction
- Advice: Run `cdg watch`, which scans at each save
- Scripts: `some_edits_are_not_recorded`
- Finder: a model that read the project's documents and test records
- Symptom: Files over 64 MiB and submodules were not recorded, and an edit that git stashed or replaced before a scan reached no other directory.
- Cause: The recorder omitted such paths, and saw only what was on disk at a scan.
- Fix: Files of up to 1 GiB and the files of submodules are recorded. An edit that only a stash or a commit has is recorded on the branch `stash/ID` or `commit/ID` ([decision](../large-files-and-submodules.md)). No fix exists for the rest.
- Proof: (1) `echo marker >> app.py; git checkout app.py` and `chmod +x app.py; git checkout app.py` leave equal files, index, references, reflogs and objects, so a later scan cannot know the text, or that there was one. If the edit was staged, or stashed and dropped, an unreachable object has it until git collects it; the user has then discarded it, and an object without a reference is equal to one that `git hash-object -w` made of a private file. (2) `git stash -u` of a new file and of an older private file that was moved to the same path give equal stashes, and delete the inode whose birth time tells them apart. The private one must not be uploaded. (3) In a file with a redaction, a rotated secret and a new value that keeps part of the erased text are the twins of [quarantine](../quarantine.md), which keeps such text on the disk; a stash has no disk on which to keep it.
- Safe outcome: (1) The thread equals the disk. (2) and (3) Git keeps the text, nothing private is uploaded, and the files are recorded or listed when git writes them again. (3) also gives a warning.
- Test: the scenario: `twins` runs both pairs of (1) and (2), and `discarded` is an expected failure. `tests/worktree/{large_files,submodules,saved_commits}.rs`
