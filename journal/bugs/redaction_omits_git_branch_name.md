# `cdg redact --text` exits 0 although the text remains in the recorded name of a git branch
- Status: open
- Kind: security
- Known issue: `cdg redact --text` exits 0 although the text remains in the recorded name of a git branch
- Scripts: `redaction_omits_git_branch_name`
- Finder: a model that tested secrets and access
- Trigger: Work on the git branch `acme-acquisition`, name it in a prompt, and redact that text.
- Symptom: Status 0. With `cdg_pending_erasures` at 0, the node's files still have the text, and `cdg threads --git-branch acme-acquisition` finds the thread.
- Expected: Status 1 and the name, as for a branch of the thread.
- Cause: crates/cdg-core/src/query/redaction/search.rs:72 (`list_names`) covers only paths and the thread's branches, and no git record. Read.
- Elsewhere: author names, external IDs and the thread's name are not in that list either; not tested.
- Fix: None yet.
- Test: the scenario, an expected failure
