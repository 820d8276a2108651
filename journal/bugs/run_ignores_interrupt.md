# `cdg run` discards a launcher's SIGINT whenever it has a controlling terminal
- Status: open
- Kind: crashes and hangs
- Known issue: `cdg run` discards a launcher's SIGINT whenever it has a controlling terminal
- Advice: Send SIGTERM
- Scripts: `run_ignores_interrupt`
- Finder: a model that tested checkouts
- Trigger: A launcher that was started in a terminal, or a container with a TTY, sends SIGINT to the process ID of `cdg run`. Plain use.
- Symptom: The command continues, and the launcher waits for it. Ctrl-C arrives once, as it should.
- Expected: The command receives it.
- Cause: crates/cdg/src/worktree/run.rs:175 assumes that a terminal sent the signal if `/dev/tty` opens (read; the control confirms the condition). The signal's `si_code` tells the two senders apart.
- Elsewhere: None known.
- Fix: None yet.
- Test: the scenario, an expected failure
