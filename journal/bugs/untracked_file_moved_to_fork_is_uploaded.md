# An older untracked file is uploaded after a move into a fork
- Status: fixed
- Scripts: `untracked_file_moved_to_fork_is_uploaded`
- Finder: a model that tested the clients and checkouts
- Symptom: The next sync uploaded it.
- Cause: A fork inherited the paths of such files, but not their inodes.
- Fix: It inherits both.
- Test: the scenario `untracked_file_moved_to_fork_is_uploaded`
- Scenario: keep
