# Keystroke times in the files part

## Problem

Concurrent single-character splices on one branch do not conflict if they are within 5 seconds of each other. All times were in a
chunk's transcript part. So a replica that was ready, and then offline, answered `unavailable` to `list_conflicts`, and `cdg status` failed.

## Options

None was built but the last. Sizes are estimates from the storm's figures.

| Option | Outcome |
| --- | --- |
| A rule without times | Two keystrokes that were typed offline a day apart have the same graph as two live ones. `2.4.0` would merge silently again. |
| Count unknown times as a conflict | A ready replica would differ from a complete one. |
| Send the transcript's whole time column early | The times of message lines are about two thirds of the size of a `mixed` files part. |
| Never split a chunk that has a keystroke | Most agent backlogs have some one-character splice, so `mixed` would lose its ready state. |
| Move keystroke times to the files part | No growth. But the digest would stop covering them, so a fill after a restore could change them, and each comparison of files parts would depend on the chunk's version. |
| Copy them, unless they are much of the transcript | Chosen. |

The copy leaves the transcript, its digest, fills and state hashes as they were, and a full decode checks it. A chunk whose copy would
exceed 1/64 of its transcript keeps version 2 and is never split, so `typing` and `keystroke` have no further byte, and are complete when
they are ready.

A node cannot tell without decoding whether an entry of release 0.2.0 has keystrokes. It serves all those entries whole, which costs old
threads their early ready state. Only a store that already holds such a files part alone can still lack times. There `list_conflicts`
fetches the transcript or is `unavailable`, and `cdg status` lists the file as conflicted.
