# After `mv src lib; ln -s lib src`, a watcher makes every agent edit in lib/ lose its prompt
- Status: fixed
- Scripts: `symlinked_directory_loses_notifications`
- Finder: a model that tested git and operating system settings
- Symptom: After `mv src lib; ln -s lib src`, a watcher makes every agent edit in lib/ lose its prompt.
- Cause: `inotify_add_watch` follows the symlink and returns the descriptor of `lib`, whose path is then overwritten with `src`.
- Fix: No watch is added through a symlink.
- Test: `tests/scenarios/environment/symlinked_directory_loses_notifications.py`
- Scenario: keep
