# Three releases report version 0.3.0
- Status: fixed
- Kind: other
- Scripts: none
- Finder: a model that read the journal for faults that the known issues omit
- Symptom: `cdg --version` printed 0.3.0 for releases 0.3.0, 0.3.1 and 0.4.0.
- Cause: The workspace's version was not raised.
- Fix: Later builds report 0.5.0, and the changelog names the commit of each of those releases.
- Test: none
