# A missing cdg executable makes Gemini CLI block every prompt, also for a teammate
- Status: fixed
- Kind: crashes and hangs
- Scripts: `missing_program_blocks_gemini`
- Finder: a model that tested agents and editors
- Trigger: `removed`: cdg is moved or uninstalled after `cdg enable`. `teammate`: git tracks `.gemini/settings.json`. `cdg hook install` writes its absolute path there, and a sync brings that to a teammate whose cdg is elsewhere. Both are plain use.
- Symptom: The shell exits 127 with a message, which Gemini CLI takes for a denial. With a removed program, Gemini CLI 0.72.0 printed "Agent execution blocked", and sent no request to the model.
- Expected: The agent works without recording, as the other four did.
- Cause: Only the hooks of Copilot CLI ended in `|| true`.
- Fix: Each agent that denies a prompt or a call after a failed hook gets that guard. Hooks that an earlier release installed get it at the next `cdg enable` or `cdg hook install`.
- Test: the scenario
