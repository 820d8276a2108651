# While the watcher waits for an LFS server, local commands hang and no edit is uploaded
- Status: open
- Kind: crashes and hangs
- Known issue: While the watcher waits for an LFS server, local commands hang and no edit is uploaded
- Advice: Set `lfs.activitytimeout` to a few seconds
- Scripts: `silent_lfs_server_blocks_commands`
- Finder: a model that tested checkouts
- Trigger: A teammate saves an LFS file, and this machine's LFS server accepts connections but does not answer. The cdg cluster is healthy.
- Symptom: Both commands hang (killed after 15 s; `cdg blame` after 50 s in two other runs), and the guest's edit of `app.py` is not uploaded. A running `cdg sync` blocks them too. Hooks still return.
- Expected: `cdg status` and `cdg blame` of another file answer, and its edits sync, while the LFS file is listed as not written.
- Cause: crates/cdg-worktree/src/record/checkout.rs:511 runs the smudge filter (git/conversion.rs:351) without a timeout, while it holds the recorder's lease. A slow download of a large object should do the same. Read only.
- Fix: None yet.
- Test: the scenario, an expected failure
