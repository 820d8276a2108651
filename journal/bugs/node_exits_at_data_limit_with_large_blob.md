# A node with a data limit of 1 GiB sometimes exits after it has received a file of 600 MiB
- Status: unconfirmed
- Kind: crashes and hangs
- Scripts: none
- Finder: a model that ran the scenarios on a loaded machine
- Symptom: In `redaction_loads_whole_blob_on_node`, before any redaction, the node exited once during the upload. In the control it twice exited at its restart, once with "failed to start a thread" and a failed allocation.
- Reproduction: It showed in 3 of 7 runs, at a load of about 100 on 32 cores, and once more at a load of about 30. No trigger is known. That scenario starts again if the node exits during the upload, and its control can fail. `RLIMIT_DATA` also counts untouched stacks and arenas, so the resident memory may be small.
- Fix: None yet.
- Test: none
