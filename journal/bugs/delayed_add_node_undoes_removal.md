# A delayed `add-node` undid a removal
- Status: fixed
- Scripts: `delayed_add_node_undoes_removal`
- Finder: a model that tested the core
- Symptom: A removed node became a member again when a delayed copy of its `add-node` request arrived.
- Cause: The request carried no expected version.
- Fix: A change of the membership names the index that its command has read, and has no effect at another.
- Test: `crates/cdg/tests/cluster/revocation.rs::delayed_addition_does_not_undo_a_later_change_of_the_node`
