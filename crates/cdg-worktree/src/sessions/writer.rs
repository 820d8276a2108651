//! The context in which messages are written.

use cdg_client::Transaction;

use super::state::Sessions;
use crate::capture::Capture;

/// Writes messages and updates [`Sessions`] in one transaction.
pub struct SessionWriter<'a, 'document> {
    pub transaction: &'a mut Transaction<'document>,
    pub sessions: &'a mut Sessions,
    pub capture: &'a Capture,
    pub user: &'a str,
    /// The files with redacted text on disk. A call that names one loses its input.
    pub quarantined_paths: &'a [String],
}
