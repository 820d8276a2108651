# Safeguards leave deliberate changes unrecorded
- Status: fixed
- Scripts: `safeguard_rejects_deliberate_change`
- Finder: a model that checked the fixes of checkouts
- Symptom: A new file is skipped if a private file of its name was removed in the same scan, or if its directory was once ignored. These are regressions from 0.3. Two others are fixed: a new file that starts like an ignored sibling whose name it extends, and a removal in a copy before its first command.
- Cause: The rules against leaks and torn copies consulted neither git's index nor the running call.
- Fix: Only the files that a formerly ignored directory had are listed, so a later one is provably new. A file that appears when a private one disappears leaves the same evidence as that file, moved and saved. Both are listed, and `cdg add` records them.
- Test: the scenario of the same name, whose cases `name` and `rewritten` are the twins
