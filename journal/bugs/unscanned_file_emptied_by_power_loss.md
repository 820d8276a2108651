# A file that a power loss empties before a scan is recorded as empty
- Status: fixed
- Scripts: `unscanned_file_emptied_by_power_loss`
- Finder: a model that reviewed the fixed bugs
- Symptom: If a power loss empties a file that was rewritten after the last scan, its text is deleted in every checkout; the history keeps it.
- Cause: No scan had fsynced the new file, and the next one treated the empty file as an edit.
- Fix: Each full scan notes the boot ID and the mount ID. After either has changed, a recorded file that was left empty or with only zeros before the restart is not an edit: `cdg status` names it, and the next sync writes it again. A mount has no known time, so after one only a newly created file counts; a first version also reverted a later truncation. An unrelated save before that sync becomes a second file at the path, as a conflict. Cost: a file that was emptied on purpose between the last scan and a restart returns. Only Linux has these IDs, and that of a mount only since 6.8. Fixed later: [`append_to_emptied_file_deletes_text`](append_to_emptied_file_deletes_text.md).
- Test: the scenario of the same name, which mounts the file system again; no test restarts the system
- Scenario: keep
