# After one failed fsync, later prompts are not durable
- Status: fixed
- Scripts: `prompt_lost_after_failed_fsync`
- Finder: a model that tested disk faults
- Symptom: Three hooks exited 0 after another's fsync had failed. A power loss lost their prompts.
- Cause: They appended to a write-ahead log with an unwritten gap, and did not sync their event files.
- Fix: Each hook syncs its own event file first. Cost: two more fsyncs for each hook. Only the scenario can inject the fault.
- Test: `crates/cdg/tests/worktree/pending_events.rs::a_prompt_survives_a_hook_that_is_killed_during_its_scan`
- Scenario: keep
