# Deleted text stays in a sealed file after a repair
- Status: fixed
- Scripts: `repair_keeps_deleted_text`
- Finder: a model that tested the cluster
- Symptom: After the repair of one damaged block, a node kept the text of a thread that was deleted later.
- Cause: An erasure examined only sealed files with counted garbage, and the references of a lost block were never counted.
- Fix: An erasure examines every sealed file whose key range it overlaps. Cost: one lookup in each such file.
- Test: `crates/cdg-storage/tests/faults.rs::sealed_values_are_erased_after_the_loss_of_all_their_references`
