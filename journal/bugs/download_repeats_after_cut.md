# Complete entries were downloaded again after every cut
- Status: fixed
- Scripts: `download_repeats_after_cut`
- Finder: a model that tested slow and failing links
- Symptom: A download of 3.5 MB took 12.9 MB on a link that is cut every 4 s.
- Cause: The end of a session dropped the entries that waited for blobs, and the unfinished answer to `ReadDeltas`.
- Fix: The next session of the process takes them over, unless it reaches another cluster or timeline. A new process still downloads again the entries that were waiting for blobs.
- Test: `crates/cdg-host/tests/protocol/interruptions.rs::entries_that_wait_for_blobs_survive_a_cut_but_not_a_restore`, `requested_transcripts_survive_a_cut`
