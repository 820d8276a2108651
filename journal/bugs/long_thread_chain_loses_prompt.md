# After 128 later threads have edited a file, local blame credits its older lines to git, as `exact`
- Status: open
- Kind: wrong answers
- Known issue: After 128 later threads have edited a file, local blame credits its older lines to git, as `exact`
- Advice: Configure a cluster, whose index blame then asks
- Scripts: `long_thread_chain_loses_prompt`
- Finder: a model that tested blame
- Trigger: More than 128 conversations each edit and commit one file, such as a changelog: a week at 20 a day. Blame an early line with no cluster configured.
- Symptom: `author=git certainty=exact`, "Imported from git commit". Of 150 threads, the lines of the last 128 have their prompts, and the others do not. With a reachable cluster that has indexed the threads, the answer is right.
- Expected: The line's prompt, since the repository still holds its thread; or a warning.
- Cause: crates/cdg-worktree/src/origins/mod.rs:304 ends the recursion at `MAX_IMPORT_DEPTH`, and line 333 caches each truncated result as complete. The boundary at 128 confirms it. No document names this limit.
- Elsewhere: `cdg export agent-trace` uses the same trace; only read.
- Fix: None yet.
- Test: the scenario, an expected failure
