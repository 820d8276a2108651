# A restore keeps pieces that no entry names
- Status: fixed
- Scripts: `restore_keeps_unreferenced_pieces`
- Finder: a model that tested backups
- Symptom: After a restore and a redaction, all nodes and a new backup held the secret.
- Cause: The backup had the pieces of a join without its entry, and the host kept every finished item.
- Fix: Loading a thread erases each finished item that no entry names. Cost: one read for each large chunk at a load.
- Test: `crates/cdg-host/tests/protocol/joining.rs::restored_pieces_stay_only_if_an_entry_names_them`
