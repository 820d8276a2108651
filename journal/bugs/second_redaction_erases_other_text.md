# A second redaction of a UTF-8 blob erases unrelated text
- Status: fixed
- Kind: data loss
- Scripts: `second_redaction_erases_other_text`
- Finder: a model that tested clients and checkouts
- Symptom: After the redaction of a non-ASCII text and then of a token, a guest's file had placeholders in another column, and its next append uploaded them.
- Cause: The host erased the first text by scalars, which shortened the blob. The second redaction counted bytes of that content. A copy with the original got both at once.
- Fix: All ranges of a blob have one unit: that of its earlier ranges, or else scalars if it is UTF-8 and not ASCII. A UTF-8 blob that release 0.4 has redacted by bytes can still get ranges of scalars from an import or the host.
- Test: the scenario
