# A membership change fails during a rolling upgrade
- Status: fixed
- Scripts: `membership_change_fails_during_upgrade`
- Finder: a model that tested the operator's tools
- Symptom: `add-node` or `remove-node` exited 1 with `unknown variant` if a node of 0.3 became the leader between its two requests.
- Cause: The client chose the request by the first answer, and took the refusal as final.
- Fix: After such a refusal it reads the membership again, and chooses again.
- Test: the scenario `membership_change_fails_during_upgrade`
