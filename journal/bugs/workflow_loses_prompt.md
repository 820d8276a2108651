# A random workflow unlinks an agent's line
- Status: open
- Kind: wrong answers
- Known issue: In some workflows with several checkouts, an agent's line leads to a system message instead of its prompt. The trigger is not diagnosed
- Expected failure: `reductions::an_agents_line_keeps_its_prompt`
- Symptom: The ledger of the random workflow test reports it for seed 2024, and also 2041, 2155 and 2199. Seed 2024 failed in 12 of 12 runs.
- Cause: Not diagnosed. It may also be an error of the ledger.
- Test: the seed, an expected failure
