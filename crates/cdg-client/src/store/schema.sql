-- Format version 1 of store.db. A payload is either inline (`data`) or in the pack file
-- (`pack_offset`); `byte_count` is its length in both cases. Each page has a checksum; see vfs.rs.

-- Exactly one row.
CREATE TABLE state (
    thread TEXT NOT NULL,
    -- The number of redaction runs, plus erasures by other threads. Snapshots are tagged with it.
    redaction_count INTEGER NOT NULL DEFAULT 0,
    -- Redacted bytes may remain in free pages, the write-ahead log, the pack file or snapshots.
    is_erasure_pending INTEGER NOT NULL DEFAULT 0
);

CREATE TABLE chunks (
    -- The position of the first run.
    position INTEGER PRIMARY KEY,
    run_count INTEGER NOT NULL,
    -- The number of deltas in this chunk and all earlier ones.
    total_delta_count INTEGER NOT NULL,
    -- A hash of the IDs of the runs in this chunk and all earlier ones, in order.
    history_hash INTEGER NOT NULL,
    -- 0 only if every run is acknowledged.
    is_pending INTEGER NOT NULL,
    byte_count INTEGER NOT NULL,
    pack_offset INTEGER,
    -- The encoded series of its runs; NULL for a tiny inline chunk. It precedes `data`, so reading
    -- it does not touch the overflow pages of `data`.
    summary BLOB,
    data BLOB
);
CREATE INDEX pending_chunks ON chunks (position) WHERE is_pending;

CREATE TABLE actors (
    actor INTEGER PRIMARY KEY,
    length INTEGER NOT NULL,
    acknowledged_length INTEGER NOT NULL,
    -- Increases in the order in which the actors were first stored.
    ordinal INTEGER NOT NULL
);
CREATE INDEX pending_actors ON actors (ordinal, length, acknowledged_length)
    WHERE acknowledged_length < length;

-- The user who, according to the host, uploaded deltas start_sequence..end_sequence of an actor.
CREATE TABLE uploaders (
    actor INTEGER NOT NULL,
    start_sequence INTEGER NOT NULL,
    end_sequence INTEGER NOT NULL,
    uploader TEXT NOT NULL,
    PRIMARY KEY (actor, start_sequence)
) WITHOUT ROWID;

-- The actor and the position of each redaction run.
CREATE TABLE redactions (
    actor INTEGER PRIMARY KEY,
    position INTEGER NOT NULL
);

-- The text that the redactions name, whether or not its run is stored yet.
CREATE TABLE redacted_ranges (
    actor INTEGER NOT NULL,
    sequence INTEGER NOT NULL,
    offset INTEGER NOT NULL,
    length INTEGER NOT NULL,
    PRIMARY KEY (actor, sequence, offset, length)
) WITHOUT ROWID;

-- A redacted blob keeps a row without a payload, so that it is never stored again.
CREATE TABLE blobs (
    id BLOB NOT NULL UNIQUE,
    byte_count INTEGER NOT NULL,
    pack_offset INTEGER,
    data BLOB
);

CREATE TABLE metadata (
    key TEXT PRIMARY KEY,
    value BLOB NOT NULL
) WITHOUT ROWID;
