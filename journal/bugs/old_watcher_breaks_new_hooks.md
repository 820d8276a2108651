# A watcher of 0.3 makes new hooks fail
- Status: fixed
- Scripts: `old_watcher_breaks_new_hooks`
- Finder: a model that tested the operator's tools
- Symptom: A hook of 0.3 restarted the watcher just before the binary was replaced. New hooks then failed, and some shell commands were not recorded.
- Cause: That watcher ignores the lock on an event file, so it spooled and removed the events of running hooks.
- Fix: The first new hook, or `cdg enable`, rewrites `automatic.json` in a version that 0.3 refuses, which ends its automatic watcher. Cost: 0.3 no longer records in that repository.
- Test: the scenario `old_watcher_breaks_new_hooks`
