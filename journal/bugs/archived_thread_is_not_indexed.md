# A new prompt in a large archived thread stays unsearchable for minutes
- Status: open
- Kind: other
- Known issue: A new prompt in a large archived thread stays unsearchable for minutes
- Advice: Read the thread itself, and check the coverage that `cdg search` reports
- Scripts: `archived_thread_is_not_indexed`
- Finder: a model that tested the operator's tools
- Trigger: Add a prompt to an archived thread of 88 MB. The link to the healthy bucket carries 100 Mbit/s.
- Symptom: It is not found after 90 s, and `cdg_index_failed_threads` is 1. No request to the bucket has failed.
- Expected: It is indexed after about the 7 s of the download.
- Cause: crates/cdg-server/src/index/process.rs:36 fails a read after 500 ms, so an attempt gains about five segments. crates/cdg-index/src/schedule.rs:155 doubles the delay after each, up to 10 minutes. Read.
- Elsewhere: Rebuilding an index after a restore or on an empty disk. A thread larger than the 256 MiB cache may never be indexed (read).
- Fix: None yet.
- Test: the scenario, an expected failure
