# `create_branch` with a used `request_id` and another `source` reported success
- Status: fixed
- Scripts: `fork_request_ignores_source`
- Finder: a model that tested the clients
- Symptom: The call returned the first fork, which had the files of the other source.
- Cause: The source was in neither the request's key nor its fingerprint.
- Fix: The request record ends with the source. Earlier releases ignore that suffix, and their records still match a retry.
- Test: `crates/cdg/tests/rpc/retries.rs::a_fork_of_another_source_is_no_retry`
