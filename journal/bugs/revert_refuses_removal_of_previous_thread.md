# `cdg revert` refuses an uncommitted removal of the previous thread
- Status: open
- Kind: wrong answers
- Summary: If a prompt removes a file and a new conversation starts before a commit, `cdg revert` of that prompt reports a later edit that does not exist, and changes nothing.
- Known issue: In a later thread, `cdg revert` of a prompt whose removal of a file is uncommitted fails with "a later edit has removed another file at this path"
- Advice: Restore the file with git, and revert the other paths by name
- Scripts: `revert_refuses_removal_of_previous_thread`
- Finder: a model that tested the fixes of deferred changes, ignored files and revert
- Symptom: The command exits 1. Nothing has changed the path since the prompt. It succeeds if the removal is committed before the next conversation. Breaks V4, V6 and V8 in plain use.
- Cause: From reading, not traced. The next thread imports `HEAD`, which has the file, and records the uncommitted removal again. `later.has_existence` or `has_path` in revert/mod.rs takes that for a later edit.
- Fix: None yet. Do not count the removal with which a thread repeats the previous one's state.
- Test: the scenario, an expected failure
