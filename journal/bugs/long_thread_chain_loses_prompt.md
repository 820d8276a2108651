# After 128 later threads have edited a file, local blame credits its older lines to git, as `exact`
- Status: fixed
- Kind: wrong answers
- Scripts: `long_thread_chain_loses_prompt`
- Finder: a model that tested blame
- Trigger: More than 128 conversations each edit and commit one file, such as a changelog: a week at 20 a day. Blame an early line with no cluster configured.
- Symptom: `author=git certainty=exact`, "Imported from git commit". Of 150 threads, the lines of the last 128 have their prompts, and the others do not. With a reachable cluster that has indexed the threads, the answer is right.
- Expected: The line's prompt, since the repository still holds its thread; or a warning.
- Cause: The recursion through imports ended at a depth of 128, and cached the truncated result.
- Fix: At that depth, the deeper import is traced first, and the search repeats. Only complete results are cached, under a new key.
- Test: the scenario
