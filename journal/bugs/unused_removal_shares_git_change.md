# An `rm` that removes no recorded file makes a guest's git command remove the owner's file
- Status: fixed
- Kind: data loss
- Scripts: `unused_removal_shares_git_change`
- Finder: a model that tested the fixes of revert, removals, redaction and ignored files
- Symptom: The owner's legacy/old.py is removed, although only the guest's git command removed it. The build from before e893cfb6 passes. The case `skipped` of [the earlier bug](denied_removal_shares_git_change.md) passes only because its operand keeps a second file.
- Cause: e893cfb6 takes an absent operand of a successful call for its removal. `list_removal_operands` rejects only `||`, so it accepts `A && rm B; C`, ignores `pushd`, and accepts an `rm` beside a git command that removes files.
- Fix: The change was undone, which reopens [a wrong answer](own_removal_is_credited_to_git.md).
- Test: the scenario
