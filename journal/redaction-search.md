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
with the disk by whole lines and then by a diff.

Alignment cannot tell a secret from a replacement of the same length, which is what rotating a key produces. The hash that the file last
had on disk decides that for one secret. With two, of which one is gone, no candidate can reproduce that hash.

| Option | Outcome |
| --- | --- |
| Refuse to record the file | It stops syncing. Kept only for a long text that was edited within. |
| A hash of the text in the redaction delta | Rejected: every later reader could test guesses of a weak password, for ever. |
| Hashes of all lines in the file index | Rejected on paper: about 60 MB for 100,000 files, and work in every hook. |
| The store saves salted digests as it erases | Chosen. They stay on a disk that had the text, until its directories are updated. |

A digest covers one edit or message, so text that several edits assembled still relies on the file's hash. Git restores a committed secret
long after the digests are gone, but then git also has the original, whose hash is the blob's ID.
