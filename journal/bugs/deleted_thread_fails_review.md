# `cdg review` fails for the whole range once one thread behind it is deleted or has expired
- Status: fixed
- Kind: crashes and hangs
- Scripts: `deleted_thread_fails_review`
- Finder: a model that tested the operator's tools
- Trigger: Two conversations edit a file before one commit. The first thread is deleted; retention deletes it first too.
- Symptom: It prints nothing and exits 1: "the project index has no message ... try again". `cdg blame` and `cdg log -L` work.
- Expected: The review lists the second prompt, and marks the other hunk.
- Cause: A missing message of an origin was a fatal error.
- Fix: The hunk is marked `not recorded`, and a warning names the thread.
- Test: the scenario
