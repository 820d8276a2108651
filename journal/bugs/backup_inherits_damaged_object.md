# Backups succeed without a warning while no kept generation can be restored
- Status: open
- Kind: data loss
- Known issue: Backups succeed without a warning while no kept generation can be restored
- Scripts: `backup_inherits_damaged_object`
- Finder: a model that tested the operator's tools
- Trigger: A bit flips in files of `objects/`, in a directory of under 1 MB. Three runs with `--keep 2` follow. The guide admits that damage can stay for 30 runs.
- Symptom: Each run reports success. All generations share the files, and the restore of the whole cluster fails for one of them, although the bucket has it intact.
- Expected: The next run downloads the objects again, or the restore works without them.
- Cause: crates/cdg-server/src/backup/objects.rs:123 verifies a thirtieth at any size, and otherwise compares only lengths. Read.
- Elsewhere: verification.rs:47 does that for pages above 256 MiB, and does not check that a page's base exists (read).
- Fix: None yet.
- Test: the scenario, an expected failure
