# `cdg blame` of a 360 KB file takes 1.8 GB after 600 edits
- Status: open
- Kind: crashes and hangs
- Known issue: `cdg blame` of a 360 KB file takes 1.8 GB after 600 edits
- Advice: Blame one line, not the whole file
- Scripts: `blame_memory_grows_with_edits`
- Finder: a model that tested blame
- Trigger: An agent edits one large file many times. Run `cdg blame FILE`.
- Symptom: About 300 bytes for each line times each edit. With 10,000 lines, the peak is 223 MiB after 60 edits, 917 MiB after 300 and 1,800 MiB after 600. With 2,000 lines and 2,000 edits it is 665 MiB, also for `cdg log -L` of those lines. One edit with the same text needs 42 MiB.
- Expected: Memory that follows the file and its history.
- Cause: crates/cdg-worktree/src/origins/line_deletions.rs:96 builds and keeps a map of all lines for every version that wrote a line. It does so even for lines that git did not write, whose result it then discards. A profile agrees; otherwise only read.
- Elsewhere: the MCP tools `blame` and `list_prompts` give the same answers; not run.
- Fix: None yet.
- Test: the scenario, an expected failure
