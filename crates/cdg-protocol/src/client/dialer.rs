//! Where and when to connect next: redirects, server rotation and backoff with jitter.

use super::SyncError;
use super::socket::{RESPONSE_TIMEOUT_MS, Socket, Transport};
use crate::Refusal;
use crate::wire::FailoverHint;

const MIN_BACKOFF_MS: u64 = 10;
/// The longest delay during the first failures, which are normally a failover, and during a sync.
const FAILOVER_BACKOFF_MS: u64 = 160;
/// About five seconds of failures. After them the client is probably offline.
const FAILOVER_FAILURE_COUNT: u32 = 48;
const MAX_BACKOFF_MS: u64 = 3000;
/// More consecutive redirects than this are a loop between nodes with old routes.
const MAX_REDIRECT_COUNT: u32 = 3;
/// The response timeout doubles after every two timeouts, at most this often, for slow networks.
const MAX_TIMEOUT_DOUBLINGS: u32 = 3;
/// How long a silent node is avoided. Others redirect to it until they have elected a new leader.
const AVOIDANCE_MS: u64 = 2000;
const MAX_SERVER_COUNT: usize = 64;

/// Why a connection ended.
pub enum Failure {
    Refused(Refusal),
    Error(SyncError),
}

impl<T: Into<SyncError>> From<T> for Failure {
    fn from(error: T) -> Self {
        Self::Error(error.into())
    }
}

/// Finds the leader of one shard.
pub struct Dialer {
    /// The configured servers, and those learned from redirects.
    servers: Vec<String>,
    server_index: usize,
    failure_count: u32,
    redirect_count: u32,
    timeout_count: u32,
    /// The last node that timed out, and the time until which it is avoided.
    silent_server: Option<(String, u64)>,
    pub retry_ms: u64,
    /// The part of `retry_ms` that applies only while there is nothing to upload.
    idle_delay_ms: u64,
}

impl Dialer {
    pub fn new(servers: Vec<String>, transport: &mut Transport) -> Self {
        let server_index = transport.draw_number(servers.len().saturating_sub(1) as u64) as usize;
        Self {
            servers,
            server_index,
            failure_count: 0,
            redirect_count: 0,
            timeout_count: 0,
            silent_server: None,
            retry_ms: 0,
            idle_delay_ms: 0,
        }
    }

    pub fn open_socket(&self, transport: &mut Transport) -> Result<Socket, SyncError> {
        let address = self
            .servers
            .get(self.server_index)
            .ok_or_else(|| SyncError::Invalid("no server address is configured".into()))?;
        let timeout_ms = RESPONSE_TIMEOUT_MS << (self.timeout_count / 2).min(MAX_TIMEOUT_DOUBLINGS);
        Ok(Socket::connect(transport, address.clone(), timeout_ms))
    }

    /// Adjusts the attempt that [`Self::handle_failure`] has scheduled after the loss of a host.
    pub fn apply_failover_hint(
        &mut self,
        transport: &mut Transport,
        hint: FailoverHint,
        is_urgent: bool,
    ) {
        if let Some(address) = hint.successor {
            self.select_server(address);
        }
        if !is_urgent {
            self.idle_delay_ms =
                transport.draw_number(MAX_BACKOFF_MS.min(hint.max_idle_delay_ms.into()));
            self.retry_ms += self.idle_delay_ms;
        }
    }

    pub fn cancel_idle_delay(&mut self) {
        self.retry_ms -= std::mem::take(&mut self.idle_delay_ms);
    }

    pub fn reset_backoff(&mut self) {
        self.cancel_idle_delay();
        (
            self.failure_count,
            self.redirect_count,
            self.timeout_count,
            self.retry_ms,
        ) = (0, 0, 0, 0);
    }

    /// Closes `socket`, and schedules the next attempt. `is_urgent` is whether a sync is waiting.
    /// Returns the error to report, or `None` for a redirect.
    pub fn handle_failure(
        &mut self,
        transport: &mut Transport,
        socket: Option<Socket>,
        failure: Failure,
        is_urgent: bool,
    ) -> Option<SyncError> {
        self.cancel_idle_delay();
        if let Some(socket) = socket {
            if socket.is_timed_out {
                self.timeout_count += 1;
                self.silent_server =
                    Some((socket.address.clone(), transport.now_ms + AVOIDANCE_MS));
            }
            socket.close(transport);
        }
        let (min_delay_ms, error) = match failure {
            Failure::Refused(Refusal::Redirect { address })
                if self.redirect_count < MAX_REDIRECT_COUNT
                    && !self.is_avoided(&address, transport.now_ms) =>
            {
                self.redirect_count += 1;
                self.select_server(address);
                return None;
            }
            Failure::Refused(refusal @ Refusal::Retry { delay_ms, .. }) => {
                (delay_ms.into(), refusal.into())
            }
            Failure::Refused(refusal) => (0, refusal.into()),
            Failure::Error(error) => (0, error),
        };
        let is_transient = matches!(error, SyncError::Unavailable(_));
        let backoff_ms =
            if is_transient && (is_urgent || self.failure_count < FAILOVER_FAILURE_COUNT) {
                (MIN_BACKOFF_MS << self.failure_count.min(8)).min(FAILOVER_BACKOFF_MS)
            } else {
                MAX_BACKOFF_MS
            };
        let delay_ms = (backoff_ms / 2).max(min_delay_ms);
        self.retry_ms = transport.now_ms + delay_ms + transport.draw_number(delay_ms);
        self.failure_count = self.failure_count.saturating_add(1);
        self.redirect_count = 0;
        self.server_index = (1..self.servers.len())
            .map(|distance| (self.server_index + distance) % self.servers.len())
            .find(|&index| !self.is_avoided(&self.servers[index], transport.now_ms))
            .unwrap_or(self.server_index);
        Some(error)
    }

    fn is_avoided(&self, address: &str, now_ms: u64) -> bool {
        self.silent_server
            .as_ref()
            .is_some_and(|(server, end_ms)| server == address && now_ms < *end_ms)
    }

    fn select_server(&mut self, address: String) {
        self.server_index = self
            .servers
            .iter()
            .position(|server| *server == address)
            .unwrap_or_else(|| {
                self.servers.truncate(MAX_SERVER_COUNT - 1);
                self.servers.push(address);
                self.servers.len() - 1
            });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lose_host(is_urgent: bool) -> (Dialer, Transport) {
        let mut transport = Transport::new(String::new(), 1);
        let mut dialer = Dialer::new(vec!["host".into(), "other".into()], &mut transport);
        let failure = SyncError::Unavailable("reset".into()).into();
        dialer.handle_failure(&mut transport, None, failure, is_urgent);
        let hint = FailoverHint {
            successor: Some("successor".into()),
            max_idle_delay_ms: u32::MAX,
        };
        dialer.apply_failover_hint(&mut transport, hint, is_urgent);
        (dialer, transport)
    }

    #[test]
    fn waiting_sync_dials_the_successor_without_the_idle_delay() {
        let (dialer, mut transport) = lose_host(true);
        assert!(dialer.retry_ms <= MIN_BACKOFF_MS);
        let socket = dialer.open_socket(&mut transport).unwrap();
        assert_eq!(socket.address, "successor");
    }

    #[test]
    fn idle_delay_is_bounded_and_can_be_cancelled() {
        let (mut dialer, _) = lose_host(false);
        assert!((MIN_BACKOFF_MS + 1..=MIN_BACKOFF_MS + MAX_BACKOFF_MS).contains(&dialer.retry_ms));
        dialer.cancel_idle_delay();
        assert!((1..=MIN_BACKOFF_MS).contains(&dialer.retry_ms));
    }
}
