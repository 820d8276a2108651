# In a resumed thread without git, blame and `log -L` omit prompts that the project index has
- Status: fixed
- Kind: wrong answers
- Scripts: `resumed_thread_omits_earlier_prompt`
- Finder: a model that tested blame
- Trigger: In an enabled repository, one conversation edits a file and ends; a second starts before a commit. A teammate runs `cdg resume THREAD`, as docs/guides/prompts.md shows, which creates a directory without git.
- Symptom: Online, with a complete index, blame has `messages: []`. `cdg log -L` prints "No recorded prompt is behind these lines", and a warning.
- Expected: The first conversation's prompt, as in the author's checkout or after resuming into a git clone.
- Cause: Blame asked the index only in a git checkout, although a stored origin names its thread and message.
- Fix: Without git, blame still fetches the messages of stored origins. Text that was committed before the thread began still needs a git clone.
- Test: the scenario
