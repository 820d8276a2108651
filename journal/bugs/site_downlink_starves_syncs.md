# Downloads through a site node with a slow link fail with "no progress"
- Status: fixed
- Scripts: `site_downlink_starves_syncs`
- Finder: a model that tested slow and failing links
- Symptom: 16 to 19 of 30 syncs failed within 60 s.
- Cause: All sessions of a link share one payload stream, and a session's frames, pongs included, waited behind the payloads of all others. The site node was also silent while its own question for a token or a route waited on the full link.
- Fix: Both ends of the link report progress to a session whose payloads wait behind others. While the site node waits for a member and its links carry transfers, it sends pongs, and then reports a wait of over 5 s as progress unless a member refused. With the first rule alone, 5 of 8 runs failed; with both, none of 24. Pongs without the report failed 12 of 12 runs. Reporting every wait passed, but a thread without a host would never time out on a busy site node.
- Test: `crates/cdg/tests/cluster/slow_links.rs::site_node_reports_progress_while_a_session_waits_for_its_payloads`, and the scenario `site_downlink_starves_syncs`
- Scenario: keep
