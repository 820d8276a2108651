# A site node at `max_connections` refuses the administrator
- Status: open
- Scripts: `full_site_node_refuses_administrator`
- Finder: a model that tested slow and failing links
- Symptom: A site node at `max_connections` refuses the administrator.
- Cause: A site node gives every token an identity without roles, so the exemption never applies. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/transport/full_site_node_refuses_administrator.py`, an expected failure
