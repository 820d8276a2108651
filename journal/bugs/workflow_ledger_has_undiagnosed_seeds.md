# Some random git workflows fail their ledger, without a diagnosis
- Status: unconfirmed
- Kind: wrong answers
- Scripts: none
- Finder: a model that read the journal for faults that the known issues omit
- Symptom: [The last run](../workflow-ledger.md) failed 4 of 569 seeds, and CI runs 8. The ledger stops checking for resurrected lines after a copy, and makes no edit within a line.
- Reproduction: Not yet tried.
- Fix: None yet.
- Test: none
