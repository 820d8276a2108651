# A thread's rebased commit is "not recorded" in a clone if a teammate changed that thread's earlier lines in the file
- Status: open
- Kind: wrong answers
- Known issue: A thread's rebased commit is "not recorded" in a clone if a teammate changed that thread's earlier lines in the file
- Scripts: `rebased_commit_loses_prompt_in_clone`
- Finder: a model that tested blame
- Trigger: One conversation commits lines, which are merged. A teammate renames a word in them, or formats them. The conversation adds another line to that file, commits, and runs `git pull --rebase` without a conflict.
- Symptom: `not recorded`, with complete coverage, for lines that nobody changed.
- Expected: A plain clone names the second prompt, as the author's checkout does.
- Cause: crates/cdg-index/src/extraction.rs:237 disqualifies the version that the rebase wrote, although it equals the thread's own commit. For the earlier version, crates/cdg-index/src/alignment.rs:222-226 counts the first commit's lines as `missing_weight`, although they were committed before the parent. So `is_mostly_committed` (line 405) is false. Read, not confirmed.
- Elsewhere: seen also when the git server squashes the second commit, and with a renamed file.
- Fix: None yet.
- Test: the scenario, an expected failure
