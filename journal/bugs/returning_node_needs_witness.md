# Three nodes without a witness wait although two of them run
- Status: open
- Kind: crashes and hangs
- Known issue: In a cluster of three nodes without a witness, a thread does not sync if a second node dies before the first has returned and is a voter again, or if a second machine reboots just after the first has died
- Advice: Start the third node, or add a witness beforehand
- Scripts: `two_running_nodes_unavailable`
- Expected failure: `two_running_nodes_unavailable`
- Finder: a model that reviewed the limits and the replaced tests
- Symptom: Node 1 is down for 20 s, node 2 dies, and node 1 returns. No sync finishes in 35 s.
- Cause: A demoted voter needs both others for its promotion, and a rebooted node waits for all other voters.
- Fix: None yet. [The wider bug](two_running_nodes_unavailable.md) was closed by adding a witness to its test, which three nodes lack by default. Its proof holds for a reboot, which cannot be told from an old disk. For the returning node it shows only a trade-off of demotion: without that, the two would continue, and other restarts would wait.
- Test: the case `return no_witness` of that scenario, an expected failure
