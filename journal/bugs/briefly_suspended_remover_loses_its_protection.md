# The watcher records a running `rm -rf` after its program was briefly suspended
- Status: fixed
- Kind: data loss
- Finder: an intermittent failure of `guessed_bases::the_watcher_records_a_removal_only_after_its_program_has_left_the_directory` under load
- Symptom: A program had removed every recorded file of a fork, and still had its root open. The watcher recorded the removals, so a later merge deleted the files in the parent.
- Cause: A scan and `RemovalTracker` each list the directory's readers. If a reader was suspended, as by a slow disk, only during the first listing, the scan deferred the removals and kept their index entries. The tracker then saw an idle reader in a root that was not empty, and saved the scan. The saved root record still named a removed subdirectory, so no later scan found the root empty either.
- Fix: The tracker treats a scan with deferred removals as one that may have emptied the root.
- Test: `watch::removals::tests::deferred_removals_wait_for_a_reader_that_has_become_idle_since_the_scan`
