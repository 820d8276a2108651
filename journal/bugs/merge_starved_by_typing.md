# A large merge never ended while another process typed on its target
- Status: fixed
- Scripts: `merge_starved_by_typing`
- Finder: a model that tested the clients
- Symptom: `merge_branch` was built again until the typing stopped.
- Cause: The write lease expired during any attempt of over 1.5 s.
- Fix: It is renewed throughout the attempt. Other writes wait for that attempt, unless its process is paused.
- Test: `crates/cdg-client/tests/store/slow_writes.rs::a_slow_merge_ends_while_another_writer_edits_its_target`
