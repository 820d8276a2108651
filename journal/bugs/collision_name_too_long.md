# A colliding file with a long name is on no disk
- Status: fixed
- Finder: a model that tested working directories
- Symptom: Two checkouts created a file with one 240-byte name. `PATH~ID` exceeded 255 bytes, so one text was written nowhere.
- Cause: The suffix was appended to a name of any length.
- Fix: The name is shortened at a character boundary so that it fits with its suffix. `FileEntry::claimed_path` gives the whole path, which callers had derived from the name.
- Test: `crates/cdg-core/tests/behavior/merges.rs::each_name_of_a_collision_fits_a_file_system`
