# Some edits are not recorded
- Status: limit
- Known issue: An edit that is overwritten or discarded before any scan, and of which git has no commit, stash or index entry, is not in the thread
- Advice: Run `cdg watch`, which scans at each save
- Scripts: `some_edits_are_not_recorded`
- Finder: a model that read the project's documents and test records
- Symptom: Files over 64 MiB and submodules were not recorded, and an edit that git stashed or replaced before a scan reached no other directory.
- Cause: The recorder omitted such paths, and saw only what was on disk at a scan.
- Fix: Files of up to 1 GiB and the files of submodules are recorded. An edit that only a stash or a commit has is recorded on the branch `stash/ID` or `commit/ID` ([decision](../large-files-and-submodules.md)). No fix exists for an edit that left no trace.
- Proof: `echo marker >> app.py; git checkout app.py` and `chmod +x app.py; git checkout app.py` leave equal files, index, references, reflogs and objects, so a later scan cannot know the text, or that there was one. If the edit was staged and then discarded, an unreachable blob has it until git collects it, but that blob has no path, and equals one that `git hash-object -w` made of a private file.
- Safe outcome: The thread equals the disk, and lacks only a text that the user has removed.
- Test: the scenario, whose case `twins` runs both histories and compares git's state; `tests/worktree/{large_files,submodules,saved_commits}.rs`
- Review: accepted by a model that did not write it: only for an edit that left no trace. Git still has the other edits that the proof named, so they are [a separate bug](unscanned_edit_in_git_is_not_recorded.md). The claim that nothing private is uploaded from a stash [was false](popped_private_file_is_recorded.md).
