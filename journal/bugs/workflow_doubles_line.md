# A random workflow doubles a line
- Status: fixed
- Symptom: The ledger of the random workflow test reports it for seed 2032, and also 2109, 2196 and 2227. Seed 2032 failed in 12 of 12 runs.
- Cause: In 2196 a teammate accepted a held file while its directory edited it. The next hold created the file again, so both were on that disk. In 2032, 2109 and 2227 the ledger was wrong: a file was renamed and its old path got related text before a scan, which is a copy and a held deletion, as for an editor's backup.
- Fix: The invariant is that a file on disk has one ID in all holds. A hold that supersedes a held creation descends from it, and writes only the edit.
- Test: `reductions::an_edit_of_a_held_file_continues_it_although_a_teammate_has_accepted_it`, and seeds 2032 and 2196 in `reductions::seeds_that_found_bugs_pass`
- Review: by a model that did not write it: seed 2032 also passes without the ledger's allowance for unlinked copies, and without that for stashed renames.
