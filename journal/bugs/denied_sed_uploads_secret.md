# A denied `sed -i` uploaded text of an ignored file
- Status: fixed
- Scripts: `denied_sed_uploads_secret`
- Finder: a model that tested the clients with interactive Claude Code
- Symptom: The input of a denied `sed -i s/SECRET/none/ keys.local` was uploaded.
- Cause: Only redirections and `tee` counted as writes without a changed file.
- Fix: So do the arguments of `sed -i` and `perl -i`.
- Test: the scenario of the same name
