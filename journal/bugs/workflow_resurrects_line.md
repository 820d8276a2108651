# A random workflow with a copied checkout brings back a deleted line
- Status: fixed
- Symptom: The ledger of the random workflow test reports it for seed 2172. Seed 2172 failed in 12 of 12 runs.
- Cause: A copy held a stale save, and a teammate renamed that file. `has_gained_changes` then compared the three versions at the new path, where the base and the hold have no file. It found no difference, and ended the hold.
- Fix: The invariant is that a hold ends by itself only if the branch has its change. The comparison follows the file's ID.
- Test: `reductions::the_hold_of_a_copy_follows_a_remote_rename`, and seed 2172 in `reductions::seeds_that_found_bugs_pass`
- Review: by a model that did not write it: seed 2172 also passes without the ledger's allowance for unlinked copies, and without that for stashed renames.
