# Receiving a rename of a directory's only file deletes and recreates that directory, which breaks shells in it and fails `cdg sync`
- Status: open
- Kind: other
- Known issue: Receiving a rename of a directory's only file deletes and recreates that directory, which breaks shells in it and fails `cdg sync`
- Advice: Run `cd "$PWD"`, and sync again
- Scripts: `received_rename_removes_current_directory`
- Finder: a model that tested checkouts
- Trigger: A teammate renames `lib/old.py` to `lib/new.py`, the only file there. A shell in `lib` runs `cdg sync`, and then writes a file.
- Symptom: `cdg sync` writes the file, but exits 1 with "cannot read the current directory". The shell is left in a deleted directory, and its write fails. A watcher does the same to a running shell.
- Expected: Both succeed, since `lib` exists before and after.
- Cause: a checkout installs removals before creations, and crates/cdg-worktree/src/disk/displaced.rs:90 removes the emptied ancestors at once. Read only.
- Elsewhere: probably any change that replaces all files of a directory.
- Fix: None yet.
- Test: the scenario, an expected failure
