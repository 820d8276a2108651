# A copy that reaches a thread between the nodes' search and the fingerprint is still served after the command
- Status: fixed
- Scripts: `upload_during_remote_search_keeps_secret`
- Finder: a model that ran storms with redactions and partitions
- Symptom: Over a link of 20 kB/s, beside one live writer, each of four commands exited 0 and left 6 to 9 copies. On loopback, none of 25 did.
- Cause: `search_project` starts the nodes' search, and the client then connects again to set the fingerprint. A thread that the nodes finish meanwhile can get uploads that are neither searched nor checked.
- Fix: Each upload is either searched by the nodes or checked by the host. After the first search and the fingerprint, the client requests a second search, which lists the threads again. It skips a thread only by a checkpoint that includes the fingerprint. It needs no new request field, and no start time from the nodes.
- Cost: One more search for each part of the text. It downloads again each thread that has redactions or unsearchable content, has changed, or was searched before the fingerprint. That was not timed.
- Rejected: Setting the fingerprint between the request for the start time and the first poll, by reading the code. On a slow link the background scan can then erase a shared blob first. A thread that only shares that blob gets a clean checkpoint, so the search skips it, and it gets neither a redaction nor a report.
- Remaining: The host checks only whole copies. Text that several edits assemble after a thread's last search is still left to the background scan. The report does not add late messages to a thread that it already lists.
- Test: `tests/scenarios/secrets/upload_during_remote_search_keeps_secret.py`
