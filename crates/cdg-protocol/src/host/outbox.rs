//! The host's output queue, and the credit that bounds the payload in transit to each client.

use std::collections::VecDeque;

use super::log::ENTRY_OVERHEAD_BYTES;
use super::{ConnectionId, HostConfig, HostMetrics, HostOutput};
use crate::Refusal;
use crate::wire::{Response, ServerFrame};

/// The largest window divided by the smallest. A credit request follows each such fraction of
/// the window, so a connection that is out of credit always has a request to answer.
const MIN_WINDOW_DIVISOR: u64 = 8;

/// Cumulative payload bytes of one connection.
#[derive(Default)]
pub struct Credit {
    sent_bytes: u64,
    requested_bytes: u64,
    confirmed_bytes: u64,
}

impl Credit {
    fn is_active(&self) -> bool {
        self.confirmed_bytes < self.requested_bytes
    }
}

pub struct Outbox {
    pub outputs: VecDeque<HostOutput>,
    pub metrics: HostMetrics,
    window_bytes: u64,
    max_total_bytes: u64,
    /// The number of connections with an unanswered credit request.
    active_count: u64,
}

impl Outbox {
    pub fn new(config: &HostConfig) -> Self {
        Self {
            outputs: VecDeque::new(),
            metrics: HostMetrics::default(),
            window_bytes: config.download_window_bytes as u64,
            max_total_bytes: config.max_download_bytes as u64,
            active_count: 0,
        }
    }

    pub fn send_frame(&mut self, connection: ConnectionId, frame: ServerFrame) {
        self.outputs
            .push_back(HostOutput::Send { connection, frame });
    }

    pub fn send_response(
        &mut self,
        connection: ConnectionId,
        id: u64,
        result: Result<Response, Refusal>,
    ) {
        if let Err(refusal) = &result {
            self.count_refusal(refusal);
        }
        self.send_frame(connection, ServerFrame::Response { id, result });
    }

    pub fn count_refusal(&mut self, refusal: &Refusal) {
        match refusal {
            Refusal::Redirect { .. } => self.metrics.redirect_count += 1,
            _ => self.metrics.refusal_count += 1,
        }
    }

    pub fn has_credit(&self, credit: &Credit) -> bool {
        let share_bytes = self.max_total_bytes / self.active_count.max(1);
        credit.sent_bytes - credit.confirmed_bytes
            <= share_bytes.clamp(self.window_bytes / MIN_WINDOW_DIVISOR, self.window_bytes)
    }

    /// Sends `frame`, whose payload has `byte_count` bytes, and charges it to `credit`.
    pub fn send_payload(
        &mut self,
        connection: ConnectionId,
        credit: &mut Credit,
        frame: ServerFrame,
        byte_count: usize,
    ) {
        self.send_frame(connection, frame);
        self.metrics.downloaded_bytes += byte_count as u64;
        credit.sent_bytes += (byte_count + ENTRY_OVERHEAD_BYTES) as u64;
        if credit.sent_bytes - credit.requested_bytes > self.window_bytes / MIN_WINDOW_DIVISOR {
            self.active_count += u64::from(!credit.is_active());
            credit.requested_bytes = credit.sent_bytes;
            self.send_frame(connection, ServerFrame::CreditRequest(credit.sent_bytes));
        }
    }

    /// Records that the first `byte_count` payload bytes are no longer in transit.
    pub fn confirm_payload(&mut self, credit: &mut Credit, byte_count: u64) {
        let byte_count = byte_count.clamp(credit.confirmed_bytes, credit.requested_bytes);
        self.active_count -= u64::from(credit.is_active() && byte_count == credit.requested_bytes);
        credit.confirmed_bytes = byte_count;
    }
}
