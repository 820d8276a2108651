# A download never finished if its process was restarted at short intervals
- Status: fixed
- Finder: the simulator's test of slow links, after a change of its random draws
- Symptom: At 64 kbit/s, with a restart after every 12 s of transfer, a download of a 1 MB message or of five 280 kB blobs repeated the same bytes for an hour.
- Cause: Three rules delayed the saving of received pieces beyond the life of the process. The delay of 3 s began only when a whole piece had arrived. A completed item removed the saved pieces of the others, and began the delay again. And a save waited until the pieces had grown by a sixteenth.
- Fix: The delay counts from the last save or the start of the download. A save is also due when it keeps the writes below 1 MB/s, and after the first save it needs no other delay. A later draw showed that a kill within that rate limit of a completed blob still lost all other pieces (3.2x the bytes instead of 1.6x), so up to 4 MiB are now saved again at once.
- Test: `tools/cdg-sim/src/cluster/network/slow_links.rs::every_sync_finishes_within_the_bounds_of_its_link`
