# A guest's partial stash, restore or clean deletes the owner's work
- Status: fixed
- Scripts: `guest_git_command_deletes_owner_work`, `git_clean_without_exclude_file`, `partial_git_clean_deletes_owner_file`
- Finder: models that tested checkouts, and git and operating system settings
- Symptom: `git stash -p`, `git stash --staged`, `git restore -p`, `git restore -SW` of a new file, and several forms of `git clean` were shared as edits, and deleted the owner's uncommitted work.
- Cause: A change counted as git's only if git had the whole content, or the access time of `info/exclude` showed a listing.
- Fix: A change that only undoes uncommitted work is git's if a new stash or a running call explains it. In a file that another directory has changed, it is enough that a git command may have made it. cdg notes the times of its own git commands, to tell them from the user's. Cost: a person's `rm` or `git rm` of such an uncommitted file beside a git command, or on a `noatime` mount, separates the checkouts instead of being shared. Files that release 0.3 received are not marked as changed by another directory until their next remote change. Comparing with the new `HEAD` failed, because it took a committed edit for a restore. [Labels and holds](../git-labels.md) have since replaced this fix.
- Test: `crates/cdg/tests/worktree/git_discards.rs::a_discarded_hunk_of_the_owner_is_held_like_its_deletion`, `crates/cdg/tests/worktree/git_discards.rs::a_cleaned_file_is_held_like_its_removal`
- Scenario: keep
