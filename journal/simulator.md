# Simulator: what it found, and whether its checks work

## Problem

A simulator that passes proves little unless its faults reach the dangerous interleavings and its checks
notice the result. Both were measured by planting bugs.

## Planted bugs

Each bug was enabled alone in a scratch copy of the repository, and run against seeds 0 to 999 and the
scripted scenarios. Without a bug, all passed. None is in the product. "Before" is the same experiment
on the first set of faults.

| Bug | Failed seeds (before) | Checks that caught it | Scenario that caught it |
| --- | --- | --- | --- |
| Acknowledge before fsync | 95 (105) | freshness 69, durability 26 | 6, such as `sole_voter_skips_recovery` |
| The same, on followers only | 4 (9) | freshness 2, durability 2 | `cluster_is_unhealthy_until_...` |
| Acknowledge before quorum | 133 (90) | freshness 82, durability 48, liveness 3 | 6, such as `recovering_replica_does_not_count_...` |
| Broadcast before commit | 399 (376) | freshness 278, durability 121 | none |
| Vote while recovering | 7 (2) | durability 4, liveness 2, freshness 1 | 2, such as `old_or_empty_disk_does_not_vote_...` |
| Skip ReadIndex | 16 (1) | freshness 16 | `deposed_leader_confirms_no_read` |
| Drop one delta in a merge of concurrent runs | 971 (963) | provenance 971 | none |
| Ignore the floor | 65 (56) | durability 30, freshness 27, liveness 7, causal order 1 | 2, such as `recovered_replica_supports_no_...` |
| Keep the leader's progress after a restart | 69 (116) | liveness 69 | many, such as `restart_resets_the_progress_...` |
| Do not adopt the highest term | 1 (0) | freshness 1 | 2, such as `recovered_replica_adopts_...` |
| Never query the floor again | 0 (2) | | `floor_is_queried_again_...` |
| Acknowledge entries while recovering | 0 (0) | | 3, such as `recovering_replica_does_not_count_...` |
| Accept packets of earlier processes | 0 (0) | | 2, such as `acknowledgements_from_an_earlier_...` |
| Keep diverged state after a forced recovery | 0 (0) | | `node_that_returns_after_a_lossy_...` |

The wrong guess was that partitions and pauses produce deposed leaders. An isolated leader resigns about
when its successor is elected, so skipping ReadIndex failed one seed in 1,000. The second set of faults adds a partition that also
stops the leader's clock, replayed packets, and a second outage after a disk loss. It raised that to 16, and the
recovering vote from 2 to 7. The last five rows show that 1,000 random seeds do not replace the scenarios.

A merge that drops the same delta on every replica gives equal state hashes. The provenance check
exists for that case: it derives the expected characters from the writers' own records.

## Bugs found in the product

| Bug | Found by |
| --- | --- |
| Recovery deadlock when only a proposed voter reached the floor (`recovery.md`) | 1 of 1,000 seeds |
| Transfer deadlock after the sender forgot its commit index (`shard-transfer.md`) | 3 of 40,000 seeds |
| A removed replica with a higher term ignored announcements, and never redirected clients again | 6 of 70,000 seeds |
| A deposed host refused an upload as invalid, because the client had its dependency from a follower. The refusal now waits for a ReadIndex. | 1 of 30,000 seeds, after the run below; 40,000 new seeds passed with the fix |
| Slow failover from a leader that cannot receive; needless handovers (`elections.md`) | scenarios |

No seed lost an acknowledged write.

## Checks that were wrong

- **Convergence, 1 of 40,000 seeds.** Two replicas had equal deltas and different hashes. The host erases
  text in place, so one had downloaded an erased message, but not yet the delta that redacts it. Erasure
  makes that unavoidable, and state hashes are defined only between equal sets of redactions. The check
  now counts such a message as redacted. In exchange, it requires that a changed message is fully erased.
  A second reading by another model found that this would accept text erased by an uncommitted redaction,
  so the audit also requires each such redaction in the host's log.
- **Liveness, 8 of 1,000 seeds.** It required a healthy status from machines that were not members. It
  now requires the same healthy status from every member.
- The audit read each shard twice, and once the second read met a flipped bit. It now reads once.

## 100,000 new seeds

Commit a2cf37a, `cdg-sim --seed 222075856954762 --count 100000 --threads 8`: all passed, in 12 minutes,
at 48 ms of CPU a seed. They covered 663 simulated hours, 21.5M acknowledged deltas, 7.6M confirmed
probes, 1.58M node starts, 1.25M leader changes, 435,193 shard transfers and 35,750 repaired directories.

| Fault | Count | Fault | Count |
| --- | --- | --- | --- |
| `packet_loss` | 161,085 | `stalled_disk` | 121,692 |
| `packet_duplication` | 158,703 | `full_disk` | 159,214 |
| `packet_delay` | 158,632 | `failed_sync` | 159,093 |
| `packet_replay` | 109,099 | `bit_flip` | 114,231 |
| `partition` | 152,596 | `wiped_disk` | 121,413 |
| `one_way_partition` | 153,280 | `rolled_back_disk` | 92,075 |
| `link_cut` | 152,154 | `add_node` | 78,805 |
| `pause` | 122,421 | `drain_node` | 26,688 |
| `clock_jump` | 121,929 | `remove_node` | 32,554 |
| `clock_drift` | 120,998 | `force_recover` | 28,471 |
| `stopped_clock` | 123,910 | `client_partition` | 158,385 |
| `partition_with_stopped_clock` | 122,203 | `client_connection_reset` | 160,329 |
| `kill` | 115,012 | `client_kill` | 160,573 |
| `shutdown` | 122,693 | `client_clock_jump` | 159,578 |
| `power_loss` | 116,052 | `client_full_disk` | 159,792 |
| `power_loss_during_start` | 116,129 | `client_store_copy` | 159,842 |
| `cluster_power_loss` | 105,705 | `client_store_rollback` | 147,092 |
| `slow_disk` | 122,487 | | |

## Two more runs of 100,000

At 5e40951, from seed 84922078161949, one seed failed the liveness check (84922078227405). A new node became the leader of the
membership group before it had heard of a shard's replica set. It took the empty set to mean that a leaving node was drained, and
deleted a member that was still a voter. No data was lost, but an operator would have switched off one of three copies. Removal now
needs a recent announcement from every group's leader (7c675d8). With that fix, 100,000 new seeds from 224051284300744 passed.
