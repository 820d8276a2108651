# An open directory stalls the watcher after a removal
- Status: open
- Scripts: `open_directory_stalls_watcher`
- Finder: a model that checked the fixes of checkouts
- Symptom: After a removal, the watcher records nothing for up to 5 minutes while an unrelated process has a directory of the checkout open. This is a regression since 0.3.
- Cause: `watch/removals.rs` takes any open directory for a running recursive removal.
- Fix: Not attempted.
- Test: the scenario `open_directory_stalls_watcher`, an expected failure
