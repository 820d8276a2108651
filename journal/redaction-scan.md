# Searching a project on the nodes

## Problem

`cdg redact --text` downloaded every thread of the project to the laptop. Later copies had a second search, on the host's upload path,
which saw one run at a time. It missed blobs, other encodings, typed prefixes and text that several edits had assembled.

## How the nodes know the text

| Option | Outcome |
| --- | --- |
| Store the text, encrypted with a cluster key | Rejected on paper: every node could recover it for 90 days. |
| One fingerprint for each encoding and prefix | Rejected on paper: the fingerprints of successive prefixes give the text away one character at a time. |
| Recover the text from the thread, then run the ordinary search | Chosen. A prefix counts only where the whole text has been, so one whole occurrence always exists. |

Both passes use the same traversals of messages, versions and blobs. A thread without a copy needs only the first. A request also carries
its text, because dry runs and texts under 8 bytes have no fingerprint.

The price of leaving the upload path is that a later copy is acknowledged and sent on before its redaction. A changed thread is also
downloaded and searched whole, so the schedule limits each thread to a tenth of a worker's time.

## Measurements

Three nodes with 256 shards on one shared machine of 32 cores, at a load of 65 to 140. The new code is an optimized debug build, the old a
release build. The runs did not alternate.

| Case | On the client | On the nodes |
| --- | --- | --- |
| 200 threads with one match each | 6.8 / 15.7 / 6.3 s | 2.4 / 3.3 / 1.8 s |
| The same, with the client and then each node killed 0.1 s after the fingerprint | Stops | Done within 8 s |
| From the upload of a later copy to its redaction, in a small thread | 0 | 0.09 / 0.27 / 0.27 s |

One run redacted a thread of 4,200 messages of 500 kB (2.1 GB, 300 MB stored), each with the secret, from an empty store of another
thread, under `fleet --scale 0.005`. The host was killed halfway through its worker's download, and the next one during the rewrite, with
3,847 copies left on its disk. The command took 91 s and reported all 4,200, no node peaked above 433 MiB by then, no other node exited,
and the fleet's checks passed. Every zstd frame of the nodes, their indexes and three replicas was then searched: no copy remained.

## What failed

The first version set the fingerprint and then started the search. One of three runs listed 199 of 200 threads. The likely cause is that a
background pass read the new fingerprint in between, and redacted a thread without reporting it. The search now starts first.

## Reports that a failover loses

One run listed 199 of 200 redacted threads. A report lived only in the memory of the node that made the redaction, and any later scan of
that thread found nothing: after a retry, on a new leader, or after the background scan. Selecting past redactions by author and time
would also list those of another text. So 24 bits of a redaction's actor are now a hash of its text under the cluster secret, and a search adds the
redactions with its tag that are newer than its start. A checkpoint no longer lets a search skip a thread that has a redaction. The comparison uses two nodes' clocks.

## Checking uploads again

A pasted copy reached other replicas before the scan. These options were compared on paper:

| Option | Problem |
| --- | --- |
| Deliver nothing until the scan | Up to 10 minutes for each save of the project, for 90 days |
| Stop serving a thread after a match, until the scan | A thread whose scan fails would stay unavailable |
| Refuse the upload, and let the client redact | Earlier clients would never sync again |
| The host redacts whole copies before it appends them, and the scan finds the rest (chosen) | The host sees no later replacement, so it also erases the characters that one reuses. Its author's directory then quarantines them. The scan no longer sees that copy, so it cannot find the prefixes that were typed and deleted before it. |

The check finds the same encodings as the scan. A loaded thread shares its project's fingerprints, only as a filter: a match reads them
again, because a removal can arrive from a replica without a write of the fingerprint.
