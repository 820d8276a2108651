# Files that arrive with an ignored directory are not recorded
- Status: fixed
- Scripts: `files_moved_with_ignored_directory_not_recorded`
- Finder: a model that checked the fixes of checkouts
- Symptom: After `mv ../scaffold/* .`, with a `node_modules`, no moved file was recorded. No release has this bug.
- Cause: [An earlier fix](move_from_ignored_directory_uploads_file.md) took the ignored directory, which was renamed at the same moment, for their source.
- Fix: A source also has that modification time.
- Test: the scenario `files_moved_with_ignored_directory_not_recorded`
- Scenario: keep
