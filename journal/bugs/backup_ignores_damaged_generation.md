# A backup does not report a damaged older generation
- Status: fixed
- Scripts: `backup_ignores_damaged_generation`
- Finder: a model that tested the operator's tools
- Symptom: `cdg backup` gave no warning about a damaged page that only older generations used, and their restore failed later.
- Cause: It verified only the pages of the last generation.
- Fix: After pruning, it reads each other kept page once, and names the generations that cannot be restored. Cost: those reads.
- Test: the scenario `backup_ignores_damaged_generation`
