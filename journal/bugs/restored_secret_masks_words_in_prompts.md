# After `git stash` or `git restore` of a redacted file, ordinary words in new prompts are replaced by `*` for good
- Status: open
- Kind: data loss
- Known issue: After `git stash` or `git restore` of a redacted file, ordinary words in new prompts are replaced by `*` for good
- Scripts: `restored_secret_masks_words_in_prompts`
- Finder: a model that tested secrets and access
- Trigger: Redact a committed URL such as `postgres://orders_service:PASSWORD@database.internal.example.com/customers`. Git now lists its file as modified; restore or stash it. Send a prompt.
- Symptom: "Move the ********* table of ************** to the ******** ******** ********", on every replica. The recorded README has all those words. No file is quarantined, and nothing warns.
- Expected: "Move the customers table of orders_service to the internal postgres database".
- Cause: crates/cdg-worktree/src/record/redactions/quarantined_text.rs:119-121 adds every 8-byte part from `compute_restored_parts`, without the `remove_matches` step of lines 102-107. Read.
- Elsewhere: lines 115-118 of that file, and saved_files.rs:44, add fragments without that step too. Replies and tool calls should be affected; not tested.
- Fix: None yet.
- Test: the scenario, an expected failure
