# A denied `sed -i` of several lines uploads text of an ignored file
- Status: fixed
- Scripts: `denied_multiline_sed_uploads_secret`
- Finder: a model that checked the fixes of hooks
- Symptom: Its input is uploaded. So it was with a glob or `/usr/bin/sed`, while `sed -i -f ../script.sed app.py` lost its input (each seen once).
- Cause: `list_edited_arguments` ends a command at an escaped line break, and takes each later word for a literal path.
- Fix: The input of a call that can write is recorded only when the call completes. The search for arguments of `sed` and `perl` is deleted.
- Test: the scenario of the same name
