# Three nodes without a witness wait although two of them run
- Status: limit
- Kind: crashes and hangs
- Known issue: In a cluster of three nodes without a witness, a thread waits if a second node dies before the first has returned and is a voter again, or if a second machine reboots within 10 s of the first one's death. The status is `unavailable`, and nothing is lost
- Advice: Start the third node, or run `cdg cluster force-recover`. Add a witness beforehand
- Scripts: `two_running_nodes_unavailable`
- Finder: a model that reviewed the limits and the replaced tests
- Symptom: Node 1 is down for 20 s, node 2 dies, and node 1 returns. No sync finishes in 35 s.
- Cause: A demoted voter needs both others for its promotion, and a rebooted node waits for all other voters.
- Proof: Each case has a twin with one old disk, which the cluster [must survive](../../docs/guarantees.md#durability). A node cannot tell a dead peer from one that is cut off, or its own disk from an old copy after a reboot.
  - *Reboot.* Nodes 1 and 2 acknowledge a delta while node 3 is cut off. Node 1 dies, node 2 reboots on a copy from before that delta, and the link heals. Nodes 2 and 3 see what they see if node 1 dies, node 2 reboots on its own disk, and no delta was written. Continuing loses the delta.
  - *Return of a machine.* Suppose that a rebooted node 1 may continue with one other node after a long outage. It returns while node 3 is cut off, and acknowledges a delta with node 2. Node 2 dies, node 1 reboots on a copy from before its return, and the link heals. Nodes 1 and 3 see the scenario, so they continue without the delta.
  - *Return of a process,* which has its restart marker. Suppose that it may continue. Node 1 is down for 20 s, node 2 is cut off, and node 1 returns and acknowledges a delta with node 3. Node 1 dies, node 3 reboots on a copy from the moment of the cut, and the link heals. Nodes 2 and 3 see a reboot of node 3 beside a node that has been down for over 10 s, after which the cluster [must continue](../../docs/guarantees.md#fault-model). That loses the delta. So three nodes can offer only one of the two promises.
- Choice: Demotion keeps the second promise. It covers any reboot or power loss during an outage of any length. The first would cover only an outage in which the machine has kept running, and which ends after a second node's death.
- Test: `reboot no_witness` and `return no_witness` expect no acknowledgement, the status `unavailable`, and every message after one forced recovery. They replace the expected failure. A forced recovery is exactly the step that the last proof forbids, so `excluded_nodes::old_disk_after_a_reboot_continues_and_a_discarded_log_is_reported` and the model's mutation `marker-omits-epoch` run its loss. `cdg-sim/scenarios/recovery` runs the twin of the reboot.
- Review: accepted by a model that did not write it. In the first two cases the running nodes have equal disks and packets in a twin that is inside the fault model and loses an acknowledged delta. The third proves only that two promises exclude each other, and the documented one is kept. The outcome is fail-safe: nothing is acknowledged, the status says so, and one command resumes the thread with every message.
