//! Wire and disk formats. Integers are varints unless a layout says otherwise.
//!
//! Integrity is the driver's job (TLS on the wire, checksums on disk). Decoders validate every
//! property that the Raft library asserts, so that no input causes a panic.

pub(crate) mod checkpoint;
mod fields;
mod format1;
pub(crate) mod group_base;
pub(crate) mod packet;
mod raft_message;
pub(crate) mod record;
pub(crate) mod resume_state;
mod vectored_buffer;

pub(crate) use fields::ControlEntry;
pub(crate) use raft_message::Roles;
pub(crate) use vectored_buffer::{MIN_SHARED_PAYLOAD_BYTES, VectoredBuffer};

/// The first byte of every record and checkpoint, and of every packet of cluster version 3.
const VERSION: u8 = 2;
