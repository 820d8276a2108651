# A random workflow doubles a line
- Status: open
- Kind: wrong answers
- Known issue: In some workflows with several checkouts, a line is doubled. The trigger is not diagnosed
- Expected failure: `reductions::a_line_is_not_doubled`
- Symptom: The ledger of the random workflow test reports it for seed 2032, and also 2109, 2196 and 2227. Seed 2032 failed in 12 of 12 runs.
- Cause: Not diagnosed. It may also be an error of the ledger.
- Test: the seed, an expected failure
