//! The refusal that tells a client to retry.

use cdg_wire::Refusal;

const RETRY_DELAY_MS: u32 = 200;

pub(crate) fn create_retry_refusal(reason: impl Into<String>) -> Refusal {
    Refusal::Retry {
        delay_ms: RETRY_DELAY_MS,
        reason: reason.into(),
    }
}
