# A node with a data limit of 1 GiB sometimes exits after it has received a file of 600 MiB
- Status: fixed
- Kind: crashes and hangs
- Scripts: none
- Finder: a model that ran the scenarios on a loaded machine
- Symptom: In `redaction_loads_whole_blob_on_node`, before any redaction, the node exited once during the upload. In the control it twice exited at its restart, once with "failed to start a thread" and a failed allocation.
- Reproduction: It showed in 3 of 7 runs, at a load of about 100 on 32 cores, and once more at a load of about 30. The large file was a wrong guess: an empty node also exits if it gets the limit 3 or 10 ms after its start.
- Cause: A race in the script, which set `RLIMIT_DATA` with `prlimit` after the node had started. Without a limit, mimalloc reserves an arena of 1 GiB at once, so a late limit is below the data segment, and the next thread or mapping fails. With the limit from its start, the node's data segment is 0.23 GB, and at most 0.32 GB in the scenario.
- Fix: The script sets the limit before `exec`, as `ulimit -d` does, and accepts no exit.
- Test: `redaction_loads_whole_blob_on_node`
