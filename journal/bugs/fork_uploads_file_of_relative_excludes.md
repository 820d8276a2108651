# A fork uploads files that the repository ignores through a relative `core.excludesFile`
- Status: fixed
- Kind: security
- Scripts: `fork_uploads_file_of_relative_excludes`
- Finder: a model that tested secrets and access
- Trigger: `git config core.excludesFile .gitignore_local` (untracked), or `.git/local-ignore`, ignores `credentials.json`. Run `cdg fork ../fork`, copy that file there, and sync.
- Symptom: A new replica reads `credentials.json` on the fork's branch.
- Expected: The file stays local, as it does in the checkout, and with the absolute path of the same rules.
- Cause: A relative path was joined only to the fork's root, which lacks an untracked file.
- Fix: A fork also reads that path in each checkout of its repository, and so do its submodules.
- Test: the scenario
