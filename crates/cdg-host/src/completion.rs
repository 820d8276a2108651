//! What the host does when a proposal has been applied, or a read index has been confirmed.

use cdg_wire::{OpenRequest, Refusal, Request};

use super::{ConnectionId, ThreadId};

/// What to do when a proposal is applied.
pub(super) enum Completion {
    /// Commit the thread's oldest pending write.
    Thread(ThreadId),
    /// Answer request `id`, which is counted in [`Shard::pending_erasure_count`].
    Erasure { connection: ConnectionId, id: u64 },
    /// End a task of a blob request.
    Blobs(u64),
}

/// What to do when a quorum has confirmed that the applied state is current.
pub(super) enum ConfirmedRead {
    Barrier { id: u64 },
    CursorCheck(Box<OpenRequest>),
    Refusal(Refusal),
    Request { id: u64, request: Request },
    Blobs(u64),
}
