# A wrong clock ends the deletion delay of unused objects at once
- Status: open
- Kind: other
- Known issue: A wrong clock ends the deletion delay of unused objects at once
- Scripts: `clock_jump_deletes_objects`
- Finder: a model that tested the operator's tools
- Trigger: A clock fault. An object is marked as unused, and its leader then runs for a few seconds with a clock 31 days ahead.
- Symptom: It is deleted within 10 s.
- Expected: The object stays for 30 days, because a forced recovery may need it.
- Cause: crates/cdg-host/src/archive/garbage.rs:68 compares wall clocks; retention counts elapsed time. Read.
- Elsewhere: A mark that is written while a clock is behind expires when that is corrected (read). `old_disk_names_deleted_object` shows the effect.
- Fix: None yet.
- Test: the scenario, an expected failure
