# A fork uploads files that the repository ignores through a relative `core.excludesFile`
- Status: open
- Kind: security
- Known issue: A fork uploads files that the repository ignores through a relative `core.excludesFile`
- Scripts: `fork_uploads_file_of_relative_excludes`
- Finder: a model that tested secrets and access
- Trigger: `git config core.excludesFile .gitignore_local` (untracked), or `.git/local-ignore`, ignores `credentials.json`. Run `cdg fork ../fork`, copy that file there, and sync.
- Symptom: A new replica reads `credentials.json` on the fork's branch.
- Expected: The file stays local, as it does in the checkout, and with the absolute path of the same rules.
- Cause: crates/cdg-worktree/src/capture/file_rules.rs:161 joins the path to the fork's root, where the file is missing, and not to the repository's. Read; the control confirms the dependency on the relative path.
- Elsewhere: line 170 does the same for submodules; not tested.
- Fix: None yet.
- Test: the scenario, an expected failure
