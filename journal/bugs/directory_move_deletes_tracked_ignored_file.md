# Moving a directory removes its tracked files that a rule matches
- Status: fixed
- Scripts: `directory_move_deletes_tracked_ignored_file`
- Finder: a model that tested clients
- Symptom: After `mv web frontend`, a tracked `.env.test` or force-added log vanished from teammates' disks and from exports.
- Cause: The scan skipped the new path as ignored, and recorded only the removal.
- Fix: A file that was recorded despite a rule keeps its exemption if it arrives at a new ignored path with its name and content.
- Test: the scenario `directory_move_deletes_tracked_ignored_file`
