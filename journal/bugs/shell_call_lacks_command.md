# A shell call lacks its command at its own version
- Status: fixed
- Scripts: none
- Finder: a model that tested the viewer in a browser
- Symptom: At the version of a shell call that a watcher recorded, the call shows only "Bash".
- Cause: A call's input is a later chunk of its message, and the viewer read only the chunks of the displayed version.
- Fix: A tool message has the chunks of all versions, as in `cdg blame`.
- Test: `crates/cdg-web/browser-tests/navigation.test.js`: "a shell call shows its command at the version of its edit"
