//! Wire and disk formats. Integers are varints unless a layout says otherwise.
//!
//! Integrity is the driver's job (TLS on the wire, checksums on disk). Decoders validate every
//! property that the Raft library asserts, so that no input causes a panic.

pub(crate) mod checkpoint;
mod fields;
pub(crate) mod packet;
pub(crate) mod record;
