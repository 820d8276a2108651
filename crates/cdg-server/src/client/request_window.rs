//! A connection's requests, and the memory budget for them and their responses.

use cdg_wire::Request;

use crate::budget::ByteBudget;
use crate::config::MIB;
use crate::forwarding::Hop;

const MAX_REQUEST_BYTES: usize = 8 * MIB;

const MAX_RESPONSE_BYTES: usize = 4 * MIB;
/// The requests of a connection use the node's budget only beyond this, so that the bulk transfers
/// of others do not delay a sync.
const EXEMPT_REQUEST_BYTES: usize = 16 << 10;

/// The memory limits of one connection.
pub(super) struct RequestWindow {
    pub(super) requests: ByteBudget,
    pub(super) exempt_requests: ByteBudget,
    pub(super) responses: ByteBudget,
    /// One response needs none of the node's budget, so clients that do not read stop no others.
    pub(super) exempt_response: ByteBudget,
}

impl Default for RequestWindow {
    fn default() -> Self {
        Self {
            requests: ByteBudget::new(MAX_REQUEST_BYTES),
            exempt_requests: ByteBudget::new(EXEMPT_REQUEST_BYTES),
            responses: ByteBudget::new(MAX_RESPONSE_BYTES),
            exempt_response: ByteBudget::new(1),
        }
    }
}

pub(super) struct IncomingRequest {
    pub id: u64,
    pub request: Request,
    pub byte_count: usize,
    pub hop: Hop,
}
