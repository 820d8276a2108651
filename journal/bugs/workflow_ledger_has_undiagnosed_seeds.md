# Some random git workflows fail their ledger, without a diagnosis
- Status: unconfirmed
- Kind: wrong answers
- Scripts: none
- Finder: a model that read the journal for faults that the known issues omit
- Symptom: [The last runs](../workflow-ledger.md#seeds-from-730000) failed 2 of 675 seeds, and CI runs 8. The ledger stops checking for resurrected lines after a copy, and makes no edit within a line.
- Reproduction: Both are shrunk, and judged to be errors of the ledger. The earlier seed 32092 is probably one too, but that is not confirmed.
- Fix: None yet.
- Test: none
