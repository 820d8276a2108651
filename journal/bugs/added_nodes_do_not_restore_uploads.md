# Adding nodes to a full cluster once did not restore uploads
- Status: open
- Scripts: none
- Finder: a model that reran the earlier reproductions
- Symptom: After the disks of three nodes had filled, adding three nodes did not restore uploads within 150 s in 1 of 43 runs. Release 0.3 failed none of 10. A model that tested the core once saw a new node refuse uploads for 30 s.
- Cause: Unknown. No logs were kept.
- Fix: none attempted.
- Test: none, because it could not be reproduced.
