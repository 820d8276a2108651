# Nodes that a forced recovery excluded can acknowledge writes that are then discarded
- Status: fixed
- Kind: data loss
- Scripts: `excluded_nodes_accept_lost_writes`
- Finder: a model that reviewed the allowances of the random tests
- Cause: A voter recovered without the report of its partner in the forced recovery: by the reports of witnesses, or as one of two voters without that of the demoted node. The second form needs only three nodes, and was found while the first was fixed.
- Invariant: A voter skips the report of a possible forced partner only if no node has evidence that its disk lacks a forced recovery.
- Fix: An empty or damaged disk (term 0) skips no report. The restart marker records each group's epoch, and an older disk takes that epoch as its term, so it skips none either, also after a later reboot. Any other voter first asks every node for its replica set, and waits 400 ms. See [the design](../restart-markers-and-witnesses.md#disks-that-lack-a-forced-recovery). For the rest, a replica saves its shard before it gives up entries for another epoch, and [uploads what the surviving history lacks](../displaced-shards.md).
- Proof: What remains has no evidence. Voters A, B and C have the witness W. In both of two executions A and W lose power, and C's disk is copied. In the first, the operator then forces recovery on B and C. In the second, nobody does, so B and C have no quorum and change nothing. In both, B and any node outside the group then stop, C reboots on the copy, and A and W return. The forced recovery could write only to the disks and markers of running nodes, and none of those is left. So A, C and W have equal disks and receive equal packets in both, also from a store that has not synced meanwhile. In the second, C's disk equals the copy, so that is a power loss after which one node stays down, where a group with a witness [must continue](../../docs/guarantees.md#fault-model). So they acknowledge in the first too. With three nodes, B is the demoted node and there is no W; the second execution is then a reboot beside a node that has long been down. The first execution has two bad disks, since an ignored node counts as one.
- Rejected: Waiting in both. A and W may be cut off instead of stopped, and then see exactly what they see when B dies and C reboots, so no reboot beside a dead node could continue. Detecting a copy by its inode numbers misses every snapshot of a volume.
- Test: The case `durable`, and `displaced_log_reaches_survivors` with files, erasures, a reboot and crashes. The scenario also runs both executions with an old and an empty disk, and the first with a marker. `cdg-sim/scenarios/excluded_nodes` runs each kind of evidence and both twins; the simulator saves no displaced shard. The stale answers [remain](excluded_nodes_serve_earlier_state.md).
- Review: an earlier, wider proof was rejected by a model that did not write it, because an empty disk, a marker and a node outside the group are evidence, and because the discarding was silent. A second model rejected the rest as a limit, so the bug stayed open until the upload was added. The proof is sound for a snapshot of a volume: no protocol both continues after a reboot beside a dead node and keeps this write. But the outcome is not fail-safe. An acknowledged write is discarded, and is lost with its store, and `sync` returns without the forced timeline's deltas. Both twins could instead wait for one `force-recover`, which loses nothing and ends the promise for reboots. A copy made file by file also has other inode numbers, which is evidence that no node uses.
- Replaced tests: accepted by that model. An empty disk must wait, because the same two executions exist for it, and it is known to be bad. An excluded node may have been cut off instead of stopped, so neither a second witness nor its uptime shows that nobody forced a recovery. Each changed test still ends with every key, refuses a write during the wait, and now also runs an old disk. The model's allowance covers only entries that no client can have seen.
