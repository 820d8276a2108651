# What ready replicas do to the rest of a storm

## Problem

A replica that has the files forks a branch, edits, and reads a message. The simulator's storms had left that out, and met their link's limit. Real ones did not:

| Symptom | Evidence, from the machines' timelines at 0e4a1620 and c91bd401 |
| --- | --- |
| On the direct route the last files parts arrived at 11 to 16 s | Two thirds of the replicas had them at 8.2 to 9.4 s. The rest, probably those of a node that sent 220 to 320 MB/s against 600, took up to 6 s more while all links stayed full |
| With caches, transcripts stalled for 1 s, and for 2.5 s with 1,000 replicas | The stall began when the first replicas were ready. Replica machines were up to half idle, and the host sent about 450 MB that no cache received |

## Changes

The simulator's replicas now save an edit and read a message when they have the files, and a node's link can be slower than the others. Times are virtual milliseconds for the last replica, for three seeds.

**1. A few live edits are no lag (eb4577ce).** The balancer and the hold on transcripts counted every session that lacked any entry. Once ready replicas edit, that is nearly every session. So the nodes looked
equally loaded, and the hold could begin again. A session now counts if it lacks about 256 KiB. With 120 replicas on the direct route, whose files need about 6,700:

| One node has a third of the rate | Before: files; rejoin | After |
| --- | --- | --- |
| The host | 11,900 to 12,236; 20,190 to 20,280 | **8,862 to 9,336**; 19,823 to 21,588 |
| A follower | 8,999 to 9,387; 19,865 to 19,892 | **8,429 to 8,663**; 19,898 to 20,006 |

With 15 caches, rejoin fell by 60 to 150 of 1,500 to 2,400. The tail does not appear on every set of machines: a direct run before this change (648312a6) had its files parts at 6.9, 7.2 and 8.6 s (half, 90%, p99).

**2. An urgent message goes through the cache (4ecb8fc5).** A request gets the whole entry, 620 kB in `mixed`, so 300 requests were a second copy of the log from the host. The client now asks on the connection that fetches its
transcripts, and the answer's references pass those in its queue. Any failure, or an answer without the text, repeats the request on the session. With 60 replicas and 10 caches, one seed:

| | From the nodes, MB | Last message read | Rejoin |
| --- | --- | --- | --- |
| Before | 37.4 | 2,209 | 2,682 |
| After | 19.5 | 1,734 | 2,094 |

**3. A repeated list of parents is omitted (55fa1847, 8d76c6ab).** Each replica's fork has the head's 300 tips as parents, 3.3 kB, and goes to 299 others: 300 MB by computation, and cubic in the replicas. On a connection of version 4,
a list that equals the last one now takes no bytes, and the frame has under 100. A session that is out of credit still gets the entry as a chunk. It was not measured alone.

## Tried and not kept

Neither was committed.

| Option | Result in the simulator |
| --- | --- |
| Hold transcripts for up to 15 s and until 63 of 64 sessions have the files, while the host sends files at half its highest rate | Alone: files 0.7 s sooner at best, and not with a slow host in one seed of three. With change 1: at most 0.6 s sooner, and rejoin up to 2.8 s later |
| Do not let a few live entries replace a client's fetch of transcripts | The same times in every run |

## Wrong guesses

- I expected the direct route's tail to come from the hold's limit of 5 s. Without edits, the simulator showed no tail at any limit: a node's own scheduler puts files first well enough.
- The first commit of change 3 did nothing for a storm, because a run with more than 64 parents was never sent as a live frame. Its test built the frames itself; it now asserts that the host would send them.

## What stands in the way

On the direct route, 300 copies of the files parts are 10.5 GB, which takes 4 s only at 2.6 GB/s, and downloads give way to the uploads for the first 2 s.
