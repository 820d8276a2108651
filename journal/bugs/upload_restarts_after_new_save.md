# A large delta restarted from byte 0 after every cut if the client had saved anything since
- Status: fixed
- Scripts: `upload_restarts_after_new_save`
- Finder: a model that tested slow and failing links
- Symptom: On a link that is cut every 4 s, a 1.5 MB upload was unfinished after 8 MB.
- Cause: The host keeps pieces under the hash of their chunk, and each session joined the new saves into that chunk.
- Fix: The store's new file `partial-upload` names the deltas and the hash of each chunk that travels in pieces. Later sessions and processes build the same chunk. The file is a versioned cache that older releases ignore.
- Test: `crates/cdg-host/tests/protocol/interruptions.rs::upload_resumes_after_later_saves_also_in_a_new_process`
