# Syncs stall under overload
- Status: open
- Scripts: none
- Finder: a model that read the project's documents and test records
- Symptom: On saturated machines some syncs time out or never finish, and a load test of mass reconnection failed 2 of 5 runs.
- Cause: Not diagnosed.
- Fix: none yet.
- Test: none.
