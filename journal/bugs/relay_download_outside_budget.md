# The download window of a relayed session is in no memory budget
- Status: fixed
- Scripts: none
- Finder: the model that bounded the memory of links
- Symptom: Each relayed client that does not read could make a node hold 16 MiB beyond its budgets. A test of one relay on a real link shows it. Unchanged clients did not: 60 paused downloads of one thread grew the relaying node by 55 MiB, because large payloads travel as references.
- Cause: A relay that waits for its client stops reading its HTTP/2 stream. That stream's window is limited only by its link's window of 2 GiB.
- Fix: While a relay waits, it reserves its unread input in the budget of relayed frames, four times a second. If that fails, it ends the session, and the client retries.
- Test: `crates/cdg-server/src/client/relay.rs::session_ends_if_its_unread_download_exceeds_the_budget`
