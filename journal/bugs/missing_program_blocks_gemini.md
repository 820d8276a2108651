# A missing cdg executable makes Gemini CLI block every prompt, also for a teammate
- Status: open
- Kind: crashes and hangs
- Known issue: A missing cdg executable makes Gemini CLI block every prompt, also for a teammate
- Scripts: `missing_program_blocks_gemini`
- Finder: a model that tested agents and editors
- Trigger: `removed`: cdg is moved or uninstalled after `cdg enable`. `teammate`: git tracks `.gemini/settings.json`. `cdg hook install` writes its absolute path there, and a sync brings that to a teammate whose cdg is elsewhere. Both are plain use.
- Symptom: The shell exits 127 with a message, which Gemini CLI takes for a denial. With a removed program, Gemini CLI 0.72.0 printed "Agent execution blocked", and sent no request to the model.
- Expected: The agent works without recording, as the other four did.
- Cause: crates/cdg-worktree/src/hooks/install.rs:157 lacks the guard that agents/copilot.rs:63 has. install.rs:22 only adds an exclude rule, which does nothing for a tracked file. Confirmed.
- Elsewhere: By reading: a panic (status 101) denies too. A tracked `.codex/hooks.json` also gets the path.
- Fix: None yet.
- Test: the scenario, an expected failure
