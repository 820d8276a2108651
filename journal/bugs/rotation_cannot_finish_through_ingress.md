# `rotate-secret --finish` fails through an ingress
- Status: fixed
- Scripts: `rotation_cannot_finish_through_ingress`
- Finder: a model that tested the operator's tools
- Symptom: `rotate-secret --finish` fails through an ingress.
- Cause: `check_nodes` dialed each member directly, with the authority of the ingress.
- Fix: It sends the new request `CheckConfiguredToken` to the configured servers, which forward it to the member. Nodes of 0.3 refuse that request, and are still dialed.
- Test: the scenario `rotation_cannot_finish_through_ingress`
- Scenario: keep
