# Downloads through a site node with a slow link fail with "no progress"
- Status: open
- Scripts: `site_downlink_starves_syncs`
- Finder: a model that tested slow and failing links
- Symptom: 16 to 19 of 30 syncs failed within 60 s.
- Cause: All sessions of a link share one payload stream, and a session's frames, pongs included, waited behind the payloads of all others.
- Fix: Partial. Both ends of the link report progress to a session whose payloads wait behind others. One of two runs then passed; in the other, 6 of 30 syncs still failed because the site node was silent. That cause is unknown.
- Test: `crates/cdg/tests/cluster/slow_links.rs::site_node_reports_progress_while_a_session_waits_for_its_payloads`
