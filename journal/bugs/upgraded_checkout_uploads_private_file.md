# A checkout from 0.3 uploads private files after the upgrade
- Status: fixed
- Scripts: `upgraded_checkout_uploads_private_file`, `upgrade_before_first_scan`
- Finder: a model that tested the operator's tools
- Symptom: `renamed_filtered_file_is_uploaded` and `former_nested_repository_is_uploaded` still showed in a thread that 0.3 had started.
- Cause: Their fixes rely on state that only the start of a thread wrote.
- Fix: The last write of the old database stands in for the previous scan, so older files are listed. The first scan notes the filtered files of the index, also the absent ones.
- Test: the scenarios of the same name and `upgrade_keeps_private_paths`
