# A machine that is lost during another's reboot cannot be replaced
- Status: fixed
- Scripts: `lost_machine_during_reboot_unrecoverable`
- Finder: a model that tested the operator's tools
- Symptom: Two intact nodes ran, but `add-node` refused to write the lost node's directory again, so only a restore ended the outage.
- Cause: `add-node` needed a quorum even for an unchanged member, and the quorum needed that member.
- Fix: Without a quorum, it writes the files of a member that both the cluster directory and a running node list. The failure of `force-recover` in that state is `forced_recovery_ignores_demoted_node`.
- Test: the scenario `lost_machine_during_reboot_unrecoverable`
