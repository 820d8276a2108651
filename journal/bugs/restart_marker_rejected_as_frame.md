# A sync fails with `invalid_argument` during a change of host
- Status: fixed
- Scripts: none
- Finder: a model that tested operator tools
- Symptom: Once in four load runs, a sync failed with "cannot decode the frame: input is truncated".
- Cause: Inferred from the code, since the failure did not repeat. Queueing a refusal and closing the outbox were two steps. Between them the writer could send the offer of a restart, and the open session then read the client's restart marker as an empty frame.
- Fix: Queueing a refusal closes the outbox under the same lock.
- Test: `outbox::tests::a_refusal_ends_the_session_before_it_can_be_written`
