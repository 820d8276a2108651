# A blob of format 1 may be served with a secret that is reported as withheld
- Status: unconfirmed
- Kind: security
- Scripts: none
- Finder: a model that read the journal for faults that the known issues omit
- Symptom: [Blobs in format 1 are served unsearched until their migration](../redaction-sweep.md). This was read, not seen.
- Reproduction: Not yet tried. It needs a redaction between the upgrade of a cluster of 0.1 and the end of that migration.
- Fix: None yet.
- Test: none
