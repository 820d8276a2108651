# A sync failed with "no progress" while another process on its store was downloading for it
- Status: fixed
- Scripts: `shared_download_times_out`
- Finder: a model that tested slow and failing links
- Symptom: The sync failed after 46 s of a download of 88 s.
- Cause: Without the download lease, only a change of the store's cursors counted, and one large item changes none.
- Fix: A lease that another process renews counts as progress, because a holder renews it only while its transfer advances.
- Test: `crates/cdg-host/tests/protocol/interruptions.rs::sync_waits_while_another_process_renews_the_download_lease`
