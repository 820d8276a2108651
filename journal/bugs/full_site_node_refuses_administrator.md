# A site node at `max_connections` refused the administrator
- Status: fixed
- Scripts: `full_site_node_refuses_administrator`
- Finder: a model that tested slow and failing links
- Symptom: `cdg token list` failed with "the node has reached max_connections".
- Cause: A site node gave every token an identity without roles.
- Fix: A full site node asks a member whether the token may read the membership, which needs the admin role on all projects.
- Test: `crates/cdg/tests/cluster/slow_links.rs::full_site_node_serves_only_an_administrator`
