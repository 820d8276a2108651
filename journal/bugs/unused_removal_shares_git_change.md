# An `rm` that removes no recorded file makes a guest's git command remove the owner's file
- Status: open
- Kind: data loss
- Summary: A guest's `git merge --squash` removes the owner's file if the same call passes that path to an `rm` that is skipped or removes something else
- Known issue: If a guest's agent runs a git command that removes a file, and the same call passes its path or directory to `rm`, the owner's file is removed too
- Advice: Restore the file with git
- Scripts: `unused_removal_shares_git_change`
- Finder: a model that tested the fixes of revert, removals, redaction and ignored files
- Symptom: The owner's legacy/old.py is removed, although only the guest's git command removed it. The build from before e893cfb6 passes. The case `skipped` of [the earlier bug](denied_removal_shares_git_change.md) passes only because its operand keeps a second file.
- Cause: e893cfb6 takes an absent operand of a successful call for its removal. `list_removal_operands` rejects only `||`, so it accepts `A && rm B; C`, ignores `pushd`, and accepts an `rm` beside a git command that removes files.
- Fix: None yet. Count no operand of a command that also runs a git command which can remove files, or an unknown program.
- Test: the scenario, an expected failure
