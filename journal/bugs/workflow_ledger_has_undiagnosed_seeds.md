# Some random git workflows fail their ledger, without a diagnosis
- Status: unconfirmed
- Kind: wrong answers
- Scripts: none
- Finder: a model that read the journal for faults that the known issues omit
- Symptom: [The last run](../workflow-ledger.md) failed 4 of 569 seeds, and CI runs 8. The ledger stops checking for resurrected lines after a copy, and makes no edit within a line.
- Reproduction: Of 191 new seeds, 730102 reports a resurrected line, in 3 of 3 runs with release 0.4.0 and with later code. The line is in the text that a simulated power loss leaves. It is not shrunk, and may be an error of the ledger.
- Fix: None yet.
- Test: none
