# A site node loses the cluster when its members are replaced
- Status: fixed
- Scripts: `site_node_loses_replaced_members`
- Finder: a model that tested the operator's tools
- Symptom: The three members were replaced one at a time while a site node had no sessions. Every later sync through it failed.
- Cause: It learned members only from the redirects of sessions.
- Fix: It keeps a link to each member, and reads their status every minute and whenever a link closes. It uses the last token that a member accepted, so it cannot follow before its first client or after that token has expired.
- Test: the scenario `site_node_loses_replaced_members`
