# The download window of a relayed session is in no memory budget
- Status: open
- Scripts: none
- Finder: the model that bounded the memory of links
- Symptom: By the code, each relayed client with a valid token that grants credit without reading can make a node hold 16 MiB beyond its budgets. This is not reproduced: 60 paused downloads of one thread by unchanged clients grew the relaying node by 55 MiB.
- Cause: A relay that waits for its client stops reading its HTTP/2 stream. That stream's window is limited only by its link's window of 2 GiB.
- Fix: none yet.
- Test: none. A case needs over 1 GiB of distinct downloads, because equal blocks share the payload cache.
