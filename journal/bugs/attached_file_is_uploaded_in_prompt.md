# A private file that a Gemini CLI prompt names with `@` is uploaded in that prompt
- Status: open
- Kind: security
- Known issue: A private file that a Gemini CLI prompt names with `@` is uploaded in that prompt
- Scripts: `attached_file_is_uploaded_in_prompt`
- Finder: a model that tested secrets and access
- Trigger: Type `Why is @deploy.yaml invalid?`. The file is encrypted by git-crypt, or is in the user's global git ignore file.
- Symptom: Gemini CLI appends the file's content to the `prompt` of `BeforeAgent`, after a marker line. cdg uploads it in clear text. Both cases were confirmed with Gemini CLI 0.72.0. In those runs it attached neither `.env` nor a file in the repository's `.gitignore`.
- Expected: The recorded prompt has only what the user typed.
- Cause: crates/cdg-worktree/src/agents/gemini.rs:52 takes `prompt` whole. Confirmed by the real payloads.
- Elsewhere: opencode-plugin.js:54 drops attached files, but keeps the output of a custom command's shell substitution.
- Fix: None yet.
- Test: the scenario, an expected failure
