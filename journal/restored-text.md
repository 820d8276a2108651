# Text and restorers after a restore

## Problem

A replica that has only the files part of a lost chunk uploads it without its text, and a holder fills it later. The fault harness excused every
`unavailable` after such a restore, and the simulator never restored under real clients, so nothing showed that text returns. One fill had been seen to
take effect only at its holder's second sync.

## Checks

The harness now follows the text of each write in each store, the cluster and the backup. The simulator restores in a fifth of its seeds, and lets processes share a store.

| Fault | Found by | Change |
| --- | --- | --- |
| A holder's upload was acknowledged as a duplicate of an entry without text that arrived after its barrier. This explains the second sync. | Reading | The host lists the missing transcripts before that acknowledgement. |
| An entry that joined several writers was never filled unless one replica held all of it. | Reading | A fill divides the entry. |
| A fill whose pieces a redaction had erased was acknowledged. | Reading | The client sends it again. |
| A user could not fill the redacted text of that user's agent. | Known | The recorded uploader may fill. |
| A replica whose cursor matched again never learned `restored_by`. | Known | See below. |
| A second process on a store could record acknowledgements from before the restore, which a longer cursor then hid. | Reading | The store records the timeline of its cursors. |
| A complete sync returned with text pending that another process had just left out. | Simulator, 4 of 5,600 seeds | It lists the store again at its barrier. |

| Planted bug | Failed of 600 seeds |
| --- | --- |
| The host sends no restorers | 5 |
| No list before a duplicate's acknowledgement; no partial fills; no timeline for cursors | 0 each, so only directed tests cover them |

## Who may fill a part

The digest cannot verify a part. Keeping the old digest on the remainder would let only its authors fill it, so a holder of the whole chunk, who could have filled
it before, would be refused. The remainder therefore has no digest, and any writer may fill it under that writer's name. That is the trust that every lost delta gets.

The uploader of a restored entry is a claim, but so is its author. A replica that forges either could as well have forged the text.

## Delivering restorers

| Option | Why not |
| --- | --- |
| Download every log again on a new timeline | Every forced recovery would cause a storm, and a later fill is still missed. |
| Include uploaders in the cursor's hash | Invalidates all stored cursors. |
| Send all restorers in each sync | The handshake would grow with the actors. |
| **Send them when a hash differs** | Chosen. It costs one byte in `Open` for a thread without restorers. |

## What remains

If two users upload copies of one unsynced store, one before a restore and one after it, a replica whose cursor matches keeps the first as `relayed_by`.
