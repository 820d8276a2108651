# In a resumed thread without git, blame and `log -L` omit prompts that the project index has
- Status: open
- Kind: wrong answers
- Known issue: In a resumed thread without git, blame and `log -L` omit prompts that the project index has
- Advice: Run blame in a git clone
- Scripts: `resumed_thread_omits_earlier_prompt`
- Finder: a model that tested blame
- Trigger: In an enabled repository, one conversation edits a file and ends; a second starts before a commit. A teammate runs `cdg resume THREAD`, as docs/guides/prompts.md shows, which creates a directory without git.
- Symptom: Online, with a complete index, blame has `messages: []`. `cdg log -L` prints "No recorded prompt is behind these lines", and a warning.
- Expected: The first conversation's prompt, as in the author's checkout or after resuming into a git clone.
- Cause: crates/cdg-api/src/blame/committed.rs:310. `run_optional` returns `None` without a git checkout, although `fetch_messages` needs only the origin's thread and message. The control confirms the dependency on git.
- Elsewhere: if the first edit was committed, that directory also has no prompt. `cdg clone`, `cdg fork` and `cdg mcp` should share this path; not tested.
- Fix: None yet.
- Test: the scenario, an expected failure
