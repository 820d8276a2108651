# A blob download never finishes if no connection carries a whole piece
- Status: fixed
- Finder: the simulator's test of slow links, on 452 further seeds
- Symptom: Six seeds did not finish within an hour. All downloaded blobs at 64 kbit/s, with a round trip of 600 ms and a queue of 4 s. On that link, 20 smaller blobs finished, but carried seven times their payload.
- Cause: A blob resumes only at a whole piece, unlike a large delta, which resumes at any byte. The bytes of the incomplete response count as progress, so the sync does not time out either.
- Fix: The invariant is that a session that has waited for content either receives some that is kept, or makes the next session's responses smaller. After a session without any, the client asks for a quarter as much in each request, down to 1 KiB, and reads larger pieces in parts with a byte offset. Each part has the hash of its piece, so a redaction between two parts restarts that piece. Other links send the same requests as before. Parts need cluster version 4, and stay in memory, so a new process begins with whole pieces again.
- Test: `tools/cdg-sim/src/cluster/network/slow_links.rs::blob_download_finishes_although_no_connection_carries_a_whole_piece`
