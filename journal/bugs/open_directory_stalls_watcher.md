# An open directory stalls the watcher after a removal
- Status: fixed
- Scripts: `open_directory_stalls_watcher`
- Finder: a model that checked the fixes of checkouts
- Symptom: After a removal, the watcher records nothing for up to 5 minutes while an unrelated process has a directory of the checkout open. This is a regression since 0.3.
- Cause: `watch/removals.rs` took any open directory for a running recursive removal.
- Fix: A process counts only if one of its open directories has changed in the last 5 s, it is `rm` or `find`, it is suspended, or no recorded file remains. Cost: another removing program that idles for 5 s, as at a prompt, is no longer waited for.
- Test: the scenario of the same name
- Scenario: keep
