# A denied `sed -i` of several lines uploads text of an ignored file
- Status: open
- Kind: security
- Known issue: The input of a denied `sed -i` of an ignored file is uploaded if it has continued lines, a glob or a path such as `/usr/bin/sed`. That of one whose `-f` script is outside the thread is omitted needlessly
- Advice: Redact a secret that it quotes
- Scripts: `denied_multiline_sed_uploads_secret`
- Finder: a model that checked the fixes of hooks
- Symptom: Its input is uploaded. So it was with a glob or `/usr/bin/sed`, while `sed -i -f ../script.sed app.py` lost its input (each seen once).
- Cause: `list_edited_arguments` ends a command at an escaped line break, and takes each later word for a literal path.
- Fix: none attempted.
- Test: the scenario of the same name, an expected failure
