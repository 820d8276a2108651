# A hook with an expired token replaces a watcher that has a valid one
- Status: fixed
- Scripts: `stale_hook_replaces_working_watcher`
- Finder: a model that checked the fixes
- Symptom: After an older agent's hook had fired during a short outage, or beside a deleted thread with an unsynced edit, nothing was uploaded.
- Cause: The first fix of [watcher_keeps_replaced_credentials](watcher_keeps_replaced_credentials.md) never tested the new settings. No release had it.
- Fix: The new watcher first syncs the directory's thread. Cost: while the running watcher cannot sync some thread, each hook with other settings starts such an attempt, unless one is running.
- Test: the scenario `stale_hook_replaces_working_watcher`
