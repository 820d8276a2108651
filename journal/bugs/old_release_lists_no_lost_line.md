# During an upgrade, a replica of 0.3.1 lists no conflict for a lost line that a current one lists
- Status: open
- Kind: wrong answers
- Known issue: During an upgrade, a replica of 0.3.1 lists no conflict for a lost line that a current one lists
- Advice: Run `cdg conflicts` with the latest release
- Scripts: `old_release_lists_no_lost_line`
- Finder: a model that tested merges
- Trigger: Plain use during an upgrade. A current replica and one of 0.3.1 each delete another of two equal lines, and sync.
- Symptom: Both lack the line. The current replica lists an `overlap`, and the old one lists nothing.
- Expected: Both list the same conflicts, or the old replica is told to upgrade.
- Cause: read only. `cdg-core/src/query/text_conflicts/lost_lines.rs` derives that conflict when it lists, from deltas that 0.3.1 accepts. The old release cannot change, so the remedy may be a sentence in the upgrade guide.
- Elsewhere: any other conflict that is derived since 0.3.1 without a format 4 delta.
- Fix: None. Both deletions are ordinary splices of format 1, and the old replica may receive the second before any current program has merged the two, so nothing can write a record in time. A host merges no text. What remains is to refuse every earlier client after a finished upgrade, for each release that derives another conflict, which ends rolling upgrades of clients. That was not done. The upgrade guide states the difference.
- Test: the scenario, an expected failure
