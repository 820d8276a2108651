# A copy that is uploaded during `cdg redact --text` is still served after the command
- Status: fixed
- Scripts: `upload_during_redaction_keeps_secret`
- Finder: a model that ran storms with redactions and partitions
- Symptom: The command exited 0 during a storm, and a new replica then downloaded 147 messages that held the whole text. The background scan erased them about 6 s after the command. Beside one live writer, every run left 9 to 31 copies.
- Cause: The command searched its stored threads, told the nodes to skip those, and only then set the fingerprint. An upload between the search and the fingerprint was neither searched nor checked by the host.
- Fix: Each upload of a stored thread is either searched by the command or checked by the host. After the fingerprint, the command downloads again, and searches each store that has gained a delta since its last search.
- Related: The threads that the nodes search had [the same gap](upload_during_remote_search_keeps_secret.md).
- Test: `tests/scenarios/secrets/upload_during_redaction_keeps_secret.py`
