//! The context in which messages are written.

use cdg_client::Transaction;

use super::state::Sessions;
use crate::capture::Capture;
use crate::quarantine_digests::QuarantineDigests;

/// Writes messages and updates [`Sessions`] in one transaction.
pub struct SessionWriter<'a, 'document> {
    pub transaction: &'a mut Transaction<'document>,
    pub sessions: &'a mut Sessions,
    pub capture: &'a Capture,
    pub user: &'a str,
    /// Identifies the text that messages must not quote.
    pub quarantine_digests: &'a QuarantineDigests,
}
