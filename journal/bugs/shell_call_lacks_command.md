# A shell call lacks its command at its own version
- Status: open
- Scripts: `shell_call_lacks_command`
- Finder: a model that tested the viewer in a browser
- Symptom: At the version of a shell call that a watcher recorded, the call shows only "Bash".
- Cause: `describe_message` probably reads only the chunks of that version.
- Fix: none yet.
- Test: `crates/cdg-web/browser-tests/known-issues/shell_call_lacks_command.test.js`, an expected failure
