# Syncs can time out on saturated machines
- Status: unconfirmed
- Kind: crashes and hangs
- Scripts: none
- Finder: a model that read the journal for faults that the known issues omit
- Symptom: A load test of mass reconnection failed 2 of 5 runs, and again on release 0.4.0 beside a build. [The earlier fix](syncs_stall_under_overload.md) covers only `max_connections`.
- Reproduction: Not yet tried. That load test has a criterion that depends on the machine.
- Fix: None yet.
- Test: none
