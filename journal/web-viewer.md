# The web viewer

## Problem

The product must build with cargo alone, run offline, and go from a click to its message in 100 ms on
a thread of 5M deltas. Threads hold arbitrary text, markup included.

## Decisions

These were made by reasoning; the alternatives were not built.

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
