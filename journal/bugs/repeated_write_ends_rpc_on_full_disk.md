# On a full disk, a write with nothing to save ended `cdg rpc`
- Status: fixed
- Scripts: `repeated_write_ends_rpc_on_full_disk`
- Finder: a model that tested the core
- Symptom: After a sync, `append_message` with a known external ID, or a repeated merge, ended the process with "no storage space".
- Cause: A commit without edits appended no record, so its flush had to append the copies of earlier commits. See [full_disk_after_sync](full_disk_after_sync.md).
- Fix: Such a commit appends the copies itself, so a full disk refuses the write as `storage`.
- Test: `tests/scenarios/disks/repeated_write_ends_rpc_on_full_disk.py`
- Scenario: keep
