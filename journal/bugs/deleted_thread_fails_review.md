# `cdg review` fails for the whole range once one thread behind it is deleted or has expired
- Status: open
- Kind: crashes and hangs
- Known issue: `cdg review` fails for the whole range once one thread behind it is deleted or has expired
- Advice: Review a range without that thread's commits
- Scripts: `deleted_thread_fails_review`
- Finder: a model that tested the operator's tools
- Trigger: Two conversations edit a file before one commit. The first thread is deleted; retention deletes it first too.
- Symptom: It prints nothing and exits 1: "the project index has no message ... try again". `cdg blame` and `cdg log -L` work.
- Expected: The review lists the second prompt, and marks the other hunk.
- Cause: crates/cdg-api/src/blame/review.rs:159 makes a missing origin message fatal. Read.
- Elsewhere: The `review` tool of `cdg mcp`; an origin thread that a restore lost or that was never uploaded (read).
- Fix: None yet.
- Test: the scenario, an expected failure
