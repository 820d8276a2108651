# A teammate's concurrent change silently ends the hold of a binary file or a rename
- Status: fixed
- Scripts: `concurrent_change_ends_hold_silently`
- Finder: a model that tested holds with everyday workflows
- Symptom: Two directories replace one binary file, or rename one file, and one of the changes is held. If the other wins, it overwrites the held one on disk, and neither a hold nor a conflict is listed.
- Cause: The hold no longer changed any file of the branch, which counted as "the branch has this change".
- Fix: cdg never undoes a save unseen. Such a hold is merged, which changes no file and lists the conflict on every replica.
- Test: the scenario
