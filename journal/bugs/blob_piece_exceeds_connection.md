# A blob download never finishes if no connection carries a whole piece
- Status: open
- Kind: crashes and hangs
- Known issue: If every connection is reset before it has carried 64 KiB of a blob, a download repeats that piece forever. At 64 kbit/s with a deep queue, a reset after every 12 s is enough
- Advice: Use a faster or steadier link
- Expected failure: `slow_links::blob_download_finishes_although_no_connection_carries_a_whole_piece`
- Finder: the simulator's test of slow links, on 452 further seeds
- Symptom: Six seeds did not finish within an hour. All downloaded blobs at 64 kbit/s, with a round trip of 600 ms and a queue of 4 s. On that link, 20 smaller blobs finished, but carried seven times their payload.
- Cause: A blob resumes only at a whole piece, unlike a large delta, which resumes at any byte. The bytes of the incomplete response count as progress, so the sync does not time out either.
- Fix: None yet. A request for a piece needs a byte offset, and its response must arrive in parts.
- Test: `tools/cdg-sim/src/cluster/network/slow_links.rs::blob_download_finishes_although_no_connection_carries_a_whole_piece`, an expected failure
