# The viewer shows another thread's prompt without an audit event for that thread
- Status: fixed
- Kind: security
- Scripts: `audit_omits_prompt_shown_by_viewer`
- Finder: a model that tested secrets and access
- Trigger: `shop/first` writes and commits a line, and `shop/second` starts from that commit. A reader opens `shop/second` in a node's viewer, and clicks the line.
- Symptom: She gets the prompt and the tool call of `shop/first`. Her only event is `view shop/second`.
- Expected: `cdg audit --thread shop/first` lists the reader, as after `cdg blame` in a clone.
- Cause: crates/cdg-server/src/viewer/live_replica.rs:33 queries the index with the node's token, and audit/reads.rs:67 records nothing for a node. Read.
- Elsewhere: `viewer_shows_sandbox_prompts_of_other_threads` has the same cause.
- Fix: The worker queries the index with the user's token, so the index writes the `search` event.
- Test: the scenario
