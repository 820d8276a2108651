# A node that cannot finish its recovery stays a voter
- Status: fixed
- Scripts: `recovering_voter_is_never_demoted`
- Finder: a model that tested the cluster
- Symptom: After a restart at each end of one cut link, no shard had a host.
- Cause: Only a silent or stalled voter was demoted. The first node could not recover, and the second then waited for its report.
- Fix: A recovering voter sets the condition `blocked_recovery`, and the peers that hear it pass that on in their pings. After 10 s, the leader demotes it if its link to another voter is cut. Release 0.3 ignores the condition, and reads the ping as naming an unreachable node. The rules of recovery and demotion are unchanged; their models let a leader demote any voter at any time.
- Test: `tools/cdg-sim/tests/scenarios/demotion.rs::voter_that_cannot_recover_across_a_cut_link_is_demoted`
