# With a refused token, the watcher reconnects every second for every waiting thread, without backoff
- Status: open
- Kind: other
- Known issue: With a refused token, the watcher reconnects every second for every waiting thread, without backoff
- Advice: Run `cdg login` with a valid token
- Scripts: `refused_watcher_retries_every_thread`
- Finder: a model that tested checkouts
- Trigger: After `cdg enable`, the token is revoked, and the engineer keeps working. An expired token was not run.
- Symptom: 377 connections in 10 s with 40 waiting threads. With 100 (one working week), the idle watcher uses 1.2 cores and writes 1.2 MB/s, and the node spends 14% of a core on that one laptop. Waiting uploads keep it from reaching its idle timeout.
- Expected: A few attempts, with backoff, until `cdg login`.
- Cause: crates/cdg-worktree/src/watch/connection.rs:132 repeats each failed claim after a fixed 1 s, with a new probe store. `MAX_UPLOAD_COUNT` (watch/mod.rs:309) does not count failed connections. The rate agrees; otherwise only read.
- Elsewhere: `offline_watcher_exhausts_descriptors` has the same missing bound.
- Fix: None yet.
- Test: the scenario, an expected failure
