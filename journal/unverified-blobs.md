# Blobs that cannot be verified

A replica that redacts a range before its upload no longer has content that hashes to the blob's ID. The cluster accepted any
content for such a blob, and then told every other thread that its file was stored.

| Option | Problem |
| --- | --- |
| Only let verified content replace it | Replicas apply the project's redactions before they upload, so correct copies are unverified too. |
| The last upload wins | The wrong copy can be uploaded again. |
| Refuse a differing copy | The correct uploader could never sync. |
| One copy for each uploader | Every download must name an uploader, and a redaction must rewrite all copies. |
| Compare each uploader's copy, and serve none after a mismatch (chosen) | A writer can make the blob unavailable, which a redaction already allows. |

A replica can download a wrong copy before anyone uploads a correct one. It belongs to the uploader's own thread, or to a thread
whose blob a forced recovery has lost. These options were compared on paper:

| Option | Problem |
| --- | --- |
| Prove a redacted copy with BLAKE3 chaining values | It cannot bind the rest of a 1 KiB chunk that has a range, and the uploader chooses the ranges. |
| After a mismatch, erase the blob or drop downloaded copies | It also destroys the correct copies, which may be the last ones. |
| Download again once the cluster has verified its copy (chosen) | Every blob that arrives with redacted ranges is downloaded twice. Until then each sync asks its shard. |

While only redacted copies exist and they differ, nobody can tell which is right, and each replica keeps its own.

## Recording the result of a redaction

A cluster that had verified a blob forgot that when it lost the blob, as in a forced recovery. Any writer could then supply it for
threads that were already acknowledged, and an honest copy only made both unavailable. Compared on paper:

| Option | Problem |
| --- | --- |
| The redacting client records the hash of its result | A dishonest writer redacts first and records the hash of its own content. The first record would then also lock out honest copies. |
| Every redacted copy needs an administrator | Redacting a committed secret before the first sync is the common case, and that file would reach nobody. |
| The node records a keyed hash when it redacts a verified copy (chosen) | The first key was that of the receipts, which a restore changes. |

The hash is stored as the erasure of a reserved ID, like the removal of a fingerprint. So it needs no new frame, reaches every shard and
store, and returns with the first store that syncs. It costs one more write in every shard for each redaction of a blob.

## Keeping results across a restore

| Option | Problem |
| --- | --- |
| Key the result by the cluster ID, as fingerprints are | Every client knows that ID, so a writer could record a result for its own content. |
| Store a key in a shard | A backup from before its creation lacks it, and a forced recovery can lose it. |
| The restore inherits the key from the previous directory, and the blob's part of the ID has no key (chosen) | Without that directory, an honest copy needs an administrator. A writer can make an unverified blob need one, as a differing copy already can. |
