# Three commands print a teammate's control characters
- Status: fixed
- Scripts: `control_characters_printed`
- Finder: a model that tested secrets
- Symptom: `search`, `threads` and `redact --json` printed U+009B or U+202E.
- Cause: They had their own output code.
- Fix: They use the escaping of the other commands.
- Test: `unrelated_files::no_command_prints_a_teammates_control_characters`
