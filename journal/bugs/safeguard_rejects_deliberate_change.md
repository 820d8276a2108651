# Safeguards leave deliberate changes unrecorded
- Status: open
- Scripts: `safeguard_rejects_deliberate_change`
- Finder: a model that checked the fixes of checkouts
- Symptom: Four regressions from 0.3. A new file is skipped if a private file of its name was removed in the same scan, if it starts like an ignored sibling whose name it extends, or if its directory was once ignored. A removal in a copy is dropped until its first command, even after hooks.
- Cause: The rules against leaks and torn copies consult neither git's index nor the running call.
- Fix: none yet. The rules stay: the files remain on disk, whereas 0.3 uploaded secrets and deleted teammates' files.
- Test: the scenario of the same name, an expected failure
