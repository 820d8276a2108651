# Blob uploads through a site node with a slow uplink failed
- Status: fixed
- Scripts: `site_uplink_blob_collapse`
- Finder: a model that tested slow and failing links
- Symptom: 5 to 11 of 12 syncs failed with "no progress", and 45% of the sent bytes were stored.
- Cause: The site node was silent while requests waited for its link. Clients reconnected and sent them again, and it still forwarded the first copies.
- Fix: A node reports progress to a waiting client while its link carries transfers, and does not take such a link for a silent one. It drops the queued requests of a closed connection.
- Test: `crates/cdg/tests/cluster/slow_links.rs::site_node_reports_progress_while_its_uplink_carries_a_request`
