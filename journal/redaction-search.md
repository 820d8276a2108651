# Finding what to redact

## Problem

The search read each actor's insertions and the branch heads. A key that replaced only the suffix of a placeholder,
and was later deleted, was in neither. An editor that saves while a token is typed replaces the whole word each time,
which left 39 prefixes of a 40-character token. A match in a blob erased all of it, which emptied a Latin-1 file.

## Searching past versions

| Option | Outcome |
| --- | --- |
| Read the file at every delta | Rejected on paper: deltas times file size. |
| Match subsequences of the weave, then look for a version that hides the skipped characters | Rejected on paper. Text that was typed later can always be skipped, so each start scans to the end of its burst, which is quadratic. |
| Replay the splices on a gap buffer, and search only around each change | Chosen. A jump to another version is a diff from the weave, searched the same way. Only a match pays for a scan of the weave. |

Not every union of tips is searched, only those on which something was written, and the heads.

## Prefixes

Erasing every prefix of 8 characters would damage all other keys of the same vendor. A prefix therefore counts only
if the whole text is at the same offset later, or was there just before. A word that continues for more than two
characters after the prefix is another word, so rotating a key does not erase the start of its successor.

## Files that still hold the text

A peer's disk has the secret until its next checkout, and its store no longer knows it. Treating each `*` as a
placeholder undid an edit of `price * count` to `price + count`. The store now lists the exact ranges, which are aligned
with the disk by whole lines and then by a diff. Storing a hash of the text would make this exact, but a weak
password could be recovered from it. For the same reason an interrupted project search resumes from a thread's name, not
from a progress file that is keyed by the text.
