//! The credit that bounds the payload in transit to each client.
//!
//! A client echoes each credit request when it has consumed the frames before it. The window grows
//! while those echoes are prompt and shrinks when they are late, so it follows the link's
//! bandwidth-delay product, and an acknowledgement never waits long behind a download.

use std::collections::VecDeque;

use cdg_wire::ServerFrame;

use crate::ConnectionId;
use crate::config::HostConfig;
use crate::entry::ENTRY_OVERHEAD_BYTES;
use crate::outbox::Outbox;

/// The first window, and the smallest, as fractions of a piece.
const INITIAL_WINDOW_DIVISOR: u64 = 2;
const MIN_WINDOW_DIVISOR: u64 = 16;
/// A credit request follows each such fraction of the window.
const REQUEST_INTERVAL_DIVISOR: u64 = 4;
/// A fixed window is this many times the largest direct one. A block passes several busy machines, in about
/// 200 ms, and the window over that time bounds the rate of all caches.
const FIXED_WINDOW_FACTOR: u64 = 3;
/// The reserved credit, as a fraction of the largest direct window.
const RESERVE_DIVISOR: u64 = 2;
/// An echo is prompt if it takes at most two unloaded round trips and this long.
const TARGET_QUEUE_DELAY_MS: u64 = 100;
/// A relayed download leaves through the link of its relay, which receives each payload once. This
/// many of them count as one direct download when the payload in transit is divided.
const RELAYED_PER_DIRECT_COUNT: u64 = 6;

/// Cumulative payload bytes of one connection.
#[derive(Default)]
pub struct Credit {
    sent_bytes: u64,
    requested_bytes: u64,
    confirmed_bytes: u64,
    /// The value and the time of each unanswered credit request.
    requests: VecDeque<(u64, u64)>,
    /// Both are `None` before the first echo.
    window_bytes: Option<u64>,
    min_round_trip_ms: Option<u64>,
    /// The value of `sent_bytes` when half of the window was last in use.
    busy_bytes: u64,
    is_relayed: bool,
    /// The payload comes from a cache, so the window only bounds the client's memory.
    has_fixed_window: bool,
}

impl Credit {
    pub fn new(is_relayed: bool) -> Self {
        Self {
            is_relayed,
            ..Self::default()
        }
    }

    /// Returns whether the client reaches this node through another one.
    pub fn is_relayed(&self) -> bool {
        self.is_relayed
    }

    pub fn is_unused(&self) -> bool {
        self.sent_bytes == 0
    }

    /// Call it before the first payload.
    pub fn set_fixed_window(&mut self) {
        self.has_fixed_window = true;
    }

    pub fn get_sent_bytes(&self) -> u64 {
        self.sent_bytes
    }

    /// Charges a block that the next frame refers to.
    pub fn add_referenced_bytes(&mut self, byte_count: usize) {
        self.sent_bytes += byte_count as u64;
    }

    /// Returns the connection's part of [`CreditPool::active_weight`].
    fn get_weight(&self) -> u64 {
        match self.is_relayed {
            _ if self.requests.is_empty() || self.has_fixed_window => 0,
            true => 1,
            false => RELAYED_PER_DIRECT_COUNT,
        }
    }
}

/// Divides the payload in transit between all connections.
pub struct CreditPool {
    pub now_ms: u64,
    piece_bytes: u64,
    max_window_bytes: u64,
    max_total_bytes: u64,
    /// The total weight of the connections with an unanswered credit request.
    active_weight: u64,
}

impl CreditPool {
    pub fn new(config: &HostConfig) -> Self {
        Self {
            now_ms: 0,
            piece_bytes: config.piece_bytes as u64,
            max_window_bytes: config.download_window_bytes as u64,
            max_total_bytes: config.max_download_bytes as u64,
            active_weight: 0,
        }
    }

    fn get_window_bytes(&self, credit: &Credit) -> u64 {
        if credit.has_fixed_window {
            return self.max_window_bytes * FIXED_WINDOW_FACTOR;
        }
        let active_count = self.active_weight / RELAYED_PER_DIRECT_COUNT;
        let share_bytes = (self.max_total_bytes / active_count.max(1)).max(self.piece_bytes);
        let initial_bytes = self.piece_bytes / INITIAL_WINDOW_DIVISOR;
        credit
            .window_bytes
            .unwrap_or(initial_bytes)
            .min(share_bytes)
            .min(self.max_window_bytes)
    }

    /// A connection that is out of credit always has a request to answer.
    pub fn has_credit(&self, credit: &Credit) -> bool {
        credit.requests.is_empty()
            || credit.sent_bytes - credit.confirmed_bytes <= self.get_window_bytes(credit)
    }

    /// As [`Self::has_credit`], for the streams that pass the transcripts in the queue of a client with a
    /// cache. They do not wait for the credit that those have taken.
    pub fn has_reserved_credit(&self, credit: &Credit) -> bool {
        let max_bytes = self.get_window_bytes(credit) + self.max_window_bytes / RESERVE_DIVISOR;
        self.has_credit(credit)
            || (credit.has_fixed_window && credit.sent_bytes - credit.confirmed_bytes <= max_bytes)
    }

    /// Returns the largest payload of one frame. It is smaller on a slow link, but always a
    /// multiple of the smallest window, so that a relaying node sees equal blocks for all its clients.
    pub fn get_piece_bytes(&self, credit: &Credit) -> usize {
        let unit_bytes = self.piece_bytes / MIN_WINDOW_DIVISOR;
        // A new connection starts small, because it may be cut before a whole window has arrived.
        let max_bytes = self.get_window_bytes(credit).min(credit.confirmed_bytes);
        ((max_bytes / unit_bytes).clamp(1, MIN_WINDOW_DIVISOR) * unit_bytes) as usize
    }

    /// Sends `frame`, whose payload has `byte_count` bytes, and charges it to `credit`.
    pub fn send_payload(
        &mut self,
        outbox: &mut Outbox,
        connection: ConnectionId,
        credit: &mut Credit,
        frame: ServerFrame,
        byte_count: usize,
    ) {
        if credit.requested_bytes == 0 && byte_count as u64 > self.piece_bytes / MIN_WINDOW_DIVISOR
        {
            // This measures the round trip before any payload is queued on the link.
            credit.sent_bytes += 1;
            self.request_credit(outbox, connection, credit);
        }
        outbox.send_frame(connection, frame);
        outbox.metrics.downloaded_bytes += byte_count as u64;
        credit.sent_bytes += (byte_count + ENTRY_OVERHEAD_BYTES) as u64;
        let window_bytes = self.get_window_bytes(credit);
        if credit.sent_bytes - credit.confirmed_bytes > window_bytes / 2 {
            credit.busy_bytes = credit.sent_bytes;
        }
        if credit.sent_bytes - credit.requested_bytes > window_bytes / REQUEST_INTERVAL_DIVISOR {
            self.request_credit(outbox, connection, credit);
        }
    }

    fn request_credit(
        &mut self,
        outbox: &mut Outbox,
        connection: ConnectionId,
        credit: &mut Credit,
    ) {
        self.active_weight -= credit.get_weight();
        credit.requested_bytes = credit.sent_bytes;
        credit.requests.push_back((credit.sent_bytes, self.now_ms));
        self.active_weight += credit.get_weight();
        outbox.send_frame(connection, ServerFrame::CreditRequest(credit.sent_bytes));
    }

    /// Records that the first `byte_count` payload bytes are no longer in transit.
    pub fn confirm_payload(&mut self, credit: &mut Credit, byte_count: u64) {
        let previous_weight = credit.get_weight();
        while let Some((end_bytes, sent_ms)) = credit
            .requests
            .pop_front_if(|request| request.0 <= byte_count)
        {
            let round_trip_ms = self.now_ms - sent_ms;
            let min_ms = credit
                .min_round_trip_ms
                .map_or(round_trip_ms, |min_ms| min_ms.min(round_trip_ms));
            let (window_bytes, new_bytes) = (
                self.get_window_bytes(credit),
                end_bytes - credit.confirmed_bytes,
            );
            let window_bytes = if round_trip_ms > 2 * min_ms + TARGET_QUEUE_DELAY_MS {
                window_bytes.saturating_sub(new_bytes / 4)
            } else if end_bytes <= credit.busy_bytes {
                window_bytes + new_bytes
            } else {
                window_bytes
            };
            credit.window_bytes = Some(window_bytes.max(self.piece_bytes / MIN_WINDOW_DIVISOR));
            (credit.confirmed_bytes, credit.min_round_trip_ms) = (end_bytes, Some(min_ms));
        }
        self.active_weight -= previous_weight - credit.get_weight();
    }
}
