# A closed store counts as in use
- Status: fixed
- Scripts: none
- Finder: a model that ran the test suite on a loaded machine
- Symptom: `prune_keeps_a_store_that_another_process_has_open` failed once: the store was not pruned after its last user had closed it.
- Cause: Inferred from the code. The store released its lock only by closing the descriptor, which a child process of another thread shares until `exec`.
- Fix: The store unlocks it explicitly.
- Test: `store::log::tests::an_inherited_descriptor_does_not_keep_a_closed_store_in_use`
