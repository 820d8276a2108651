# Nodes that a forced recovery excluded can serve the state from before it
- Status: open
- Kind: wrong answers
- Summary: Nodes that a forced recovery excluded can serve the state from before it, until a recovered node returns
- Known issue: After `cdg cluster force-recover`, if one remaining node reboots on a copy of its disk from before that command, and every other node that has run since is unreachable, the ignored nodes can return and serve with it. A sync then lacks the deltas since that command. When the others return, the cluster has the deltas of both
- Advice: After a forced recovery, replace a disk by an empty one, never by an older copy
- Scripts: `excluded_nodes_accept_lost_writes`
- Expected failure: `excluded_nodes_accept_lost_writes`
- Finder: a model that reviewed the limits
- Cause: The running nodes have no evidence of the forced recovery; see the proof of [the loss](excluded_nodes_accept_lost_writes.md), which is fixed.
- Fix: None yet. Waiting would end the promise that a group with a witness continues after a reboot beside a dead node.
- Test: the case `fresh` of the scenario, an expected failure
