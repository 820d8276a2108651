# A shell call's directory parameter hides its write of a private file, so the content is uploaded
- Status: open
- Kind: security
- Known issue: A shell call's directory parameter hides its write of a private file, so the content is uploaded
- Scripts: `shell_directory_parameter_uploads_secret`
- Finder: a model that tested secrets and access
- Trigger: OpenCode runs `echo SECRET > license` with `workdir` outside the checkout, or Gemini CLI does with `dir_path` in an included directory.
- Symptom: The whole command is uploaded, and a new replica reads the secret. OpenCode 1.19.6 and Gemini CLI 0.72.0 themselves record the same message.
- Expected: The input is omitted, as it is with `cd DIRECTORY && ...`.
- Cause: crates/cdg-worktree/src/agents/opencode.rs:71 and gemini.rs:99 do not turn the parameter into the event's `cwd`, so hooks/payload.rs:382 and :422 resolve paths against the project. Read; the control agrees.
- Elsewhere: `shell_directory_parameter_loses_prompt`. Codex puts its `workdir` in `cwd`, and is not affected.
- Fix: None yet.
- Test: the scenario, an expected failure
