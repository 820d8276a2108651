# A file under a new `!` rule is omitted silently
- Status: fixed
- Scripts: `negated_rule_omits_file_silently`
- Finder: a model that tested clients
- Symptom: After `!rates.csv` was added below `*.csv`, a new `rates.csv` was not recorded, and `cdg status` did not name it as documented.
- Cause: The retained rule matched, so the scan treated the file as plainly ignored.
- Fix: The scan reports such a file as skipped. It still needs `git add` or `cdg add`, because any teammate can send a `!` rule.
- Test: the scenario `negated_rule_omits_file_silently`
