# A reset in a fork drops a current rule of its checkout
- Status: fixed
- Scripts: `fork_reset_drops_checkout_rule`
- Finder: a model that checked fixes
- Symptom: After `cdg add --reset-ignore-rules`, a fork uploaded a file that its checkout still ignored.
- Cause: The reset also dropped the rules that the fork's own file never had.
- Fix: Those rules are marked, and apply again after a reset.
- Test: the scenario `fork_reset_drops_checkout_rule`
