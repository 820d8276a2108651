# A checkout from 0.3 uploads private files after the upgrade
- Status: open
- Kind: security
- Known issue: In a checkout from 0.3, a filtered file that is renamed and edited, or an older nested repository that loses `.git`, is uploaded if that precedes the first scan by this release
- Advice: Run `cdg status` right after the upgrade
- Scripts: `upgraded_checkout_uploads_private_file`, `upgrade_before_first_scan`
- Finder: a model that tested the operator's tools
- Symptom: `renamed_filtered_file_is_uploaded` and `former_nested_repository_is_uploaded` still showed in a thread that 0.3 had started.
- Cause: Their fixes rely on state that only the start of a thread wrote.
- Fix: Partial. The first refresh of the rules notes the filtered files and nested checkouts of such a database, and a scan samples each filtered file that has no sample. A change before that refresh is uploaded as by 0.3, which kept no such evidence.
- Test: the scenario `upgraded_checkout_uploads_private_file`; with `unscanned` it is an expected failure
