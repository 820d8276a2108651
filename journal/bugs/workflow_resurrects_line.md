# A random workflow with a copied checkout brings back a deleted line
- Status: open
- Kind: wrong answers
- Known issue: In a workflow with a copied checkout, a deleted line can return without a hold. The trigger is not diagnosed
- Expected failure: `reductions::a_deleted_line_stays_deleted_beside_a_copied_checkout`
- Symptom: The ledger of the random workflow test reports it for seed 2172. Seed 2172 failed in 12 of 12 runs.
- Cause: Not diagnosed. It may also be an error of the ledger.
- Test: the seed, an expected failure
