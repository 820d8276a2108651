# A membership change fails during a rolling upgrade
- Status: fixed
- Scripts: `membership_change_fails_during_upgrade`
- Finder: a model that tested the operator's tools
- Symptom: `add-node` or `remove-node` exited 1 with `unknown variant` if a node of 0.3 became the leader between its two requests.
- Cause: The client chose the request by the first answer, and took the refusal as final.
- Fix: There is only one form of the request. Running nodes of 0.3 are [not supported](../cluster-version.md), so the scenario upgrades from 0.3.1.
- Test: the scenario `membership_change_fails_during_upgrade`
