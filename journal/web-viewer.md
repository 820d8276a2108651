# The web viewer

## Problem

The product must build with cargo alone, run offline, and go from a click to its message in 100 ms on
a thread of 5M deltas. Threads hold arbitrary text, markup included.

## Decisions

These were made by reasoning; the alternatives were not built. The first and the fourth were later
replaced: see "Identity, and updates in place".

- **Plain JavaScript with checked JSDoc types.** A bundler would put npm in the product's build, or
  generated code in the repository.
- **Blame on each click, not provenance with the file.** The full blame of the deep thread's largest
  file is 27.7 MB of JSON, against 0.8 MB of text. One character is a round trip of about 5 ms.
- **Polling once a second, not a stream.** Each poll is authorized again, so a revoked token stops
  working, and a node keeps no state for a page.
- **One render at a time.** A late response cannot overwrite a newer one. The price is that a click
  waits for a query in progress, such as the conflict scan just after a large file opens.
- **A token on loopback too.** Without it, other local users, and pages that rebind a DNS name, could
  read the thread.

## Click to message

Medians of 100 clicks in headless Chromium with software rendering, alternating, at load averages of
38 to 68 on 32 cores:

| Version | Medians | Worst |
| --- | --- | --- |
| The message waits for the list of its edits | 140, 141, 121 ms | 289 ms |
| Message first; also CSS containment and `TCP_NODELAY` (eeb7238, measured together) | 124, 115, 91 ms | 232 ms |

The server was the suspect, and was not the cause. At a load of 28, most clicks took 52 to 81 ms, of
which the two queries took about 8 ms. The rest is layout, painting and waiting for frames.

Keeping unchanged code rows in place, together with pages of 24 messages instead of 50, then took the
medians from 115, 141 and 144 ms to 100, 112 and 83 ms, at a load of about 50.

## A process for each thread on a node

The first version merged inside the node. A panic aborts a node, so one thread that triggered an
engine bug, or exhausted memory, would have stopped each node on which someone opened it. The cached
view also kept a deleted thread's text in memory and in unlinked files for up to five minutes.

Unwinding with `catch_unwind` was rejected without being built: it does not cover a failed allocation,
a stack overflow or an endless loop, and the panic hook cannot tell the viewer's `rayon` jobs from
others. A child process covers them all, and keeps `panic = "abort"`. It costs a process start at the
first query and one copy of each response. The process sets its own `RLIMIT_DATA`, because a
`pre_exec` hook would make the standard library fork the node, page tables included.

## Identity, and updates in place

Used on a live thread, the first page named wrong origins and lost the reader's position. It kept offsets
in its URL, which denote other characters after an edit, and it replaced whole panels when their data changed.

- **An offset lives for one request.** A click sends it with the version that was displayed, and gets the file and
  character IDs back. Printed links keep their `offset`, which their version makes exact, so old links need no second parser.
- **Splices, not text.** A file that was read before is updated by the engine's diff between the two versions. CodeMirror
  maps the scroll position, selected text and marks through it. A text diff in the page could not tell equal lines apart.
- **Each result has a subject and a revision.** A new subject drops the old result at once, so a failed query cannot leave
  another character's origin. A new revision keeps it until the next arrives, so nothing flickers.
- **A queue in the page.** The server runs one query of a thread at a time. Waiting in the page lets a click overtake the others. It
  still waits for a running one: the first conflict scan of the deep thread's first file takes 409 ms, so live edits repeat that scan with a backoff.
- **CodeMirror in a shadow root.** In the document it adds a `<style>` element, which the content security policy refuses.
  In a shadow root it uses a constructed style sheet, so the policy is unchanged. The bundle, about 430 kB, is committed.
- **"Live" needs a finished sync.** A connection to a host without a quorum stays open, so each poll starts a sync in the background.
- **Missing transcripts are collected, not raised.** `Replica::read_with_transcripts` fetches one chunk for each attempt, and all of
  them after four. A page of messages from concurrent forks can need more, so a query lists all that it lacks, and fetches those in one request.
  The same result, without those texts, is the answer when the fetch fails.

Medians and worst of 100 clicks on the `typing` deep thread, in headless Chromium, alternating, at a load average of about 170 on
32 cores. The first version is a release build, and the second an optimized development build.

| Version | Until | Medians | Worst | Opening |
| --- | --- | --- | --- | --- |
| c05614e | The message is selected in the conversation | 80, 73, 69 ms | 164 ms | 478 to 559 ms |
| Identity | The message and its parents show below the code | 79, 70, 64 ms | 205 ms | 636 to 837 ms |
| Identity | The message is selected in the conversation | 106, 89, 86 ms | 251 ms | |

So the conversation follows about 20 ms later than before. The click's query takes 11 ms, because a character's index in its
delta is counted over all of the file's fragments. The rest was not profiled.
