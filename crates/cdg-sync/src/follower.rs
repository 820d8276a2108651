//! A download that the host has delegated to a follower, or also to itself if the client has a cache.
//! Any failure returns it to the session.

use cdg_wire::{ClientFrame, Delegation, DownloadPosition, FetchRequest, ServerFrame, Stream};

use super::cache::CacheConnection;
use super::inbox::Inbox;
use super::socket::{Socket, Transport};
use super::{Cause, ClientOutput, SyncError};

/// A follower that answers pings but sends no entries for this many response timeouts is not
/// receiving the log.
const STALL_TIMEOUT_FACTOR: u64 = 2;

/// The time for TCP to connect to another address than the session's, beyond two round trips.
const CONNECT_TIMEOUT_MS: u64 = 30;
/// The same with a cache. One client that gives up moves the downloads of all caches to the busy host.
const CACHED_CONNECT_TIMEOUT_MS: u64 = 400;

/// A connection without a fetch leaves its cache after this time.
const CACHE_LINGER_MS: u64 = 5000;

struct Fetch {
    /// The request waits for the cache's identity.
    unsent_request: Option<Box<FetchRequest>>,
    delegation: Delegation,
    /// The received position and the buffered bytes at the last check.
    progress: (DownloadPosition, usize),
    /// Unset in a turn with progress, because the store may take long in that turn.
    deadline_ms: Option<u64>,
}

pub struct FollowerConnection {
    pub socket: Socket,
    pub cache: Option<CacheConnection>,
    fetch: Option<Fetch>,
    /// Whether a request for deltas is unanswered.
    pub has_request: bool,
    /// Whether the host has named a follower as the source for the cache.
    pub is_cache_source_follower: bool,
    /// The last turn with a fetch.
    active_ms: u64,
    /// `None` if the address is known to be reachable.
    connect_timeout_ms: Option<u64>,
    /// The timeout starts in the next turn, because the driver dials only after this one, which may be long.
    connect_deadline_ms: Option<u64>,
}

impl FollowerConnection {
    pub fn connect(
        transport: &mut Transport,
        address: String,
        session: &Socket,
        cache_address: Option<String>,
    ) -> Self {
        let is_known =
            address == session.address || transport.configured_servers.contains(&address);
        let timeout_ms = match cache_address {
            Some(_) => CACHED_CONNECT_TIMEOUT_MS,
            None => CONNECT_TIMEOUT_MS,
        };
        Self {
            connect_timeout_ms: (!is_known).then_some(timeout_ms + 2 * session.link.round_trip_ms),
            connect_deadline_ms: None,
            socket: Socket::connect(transport, address),
            cache: cache_address.map(|address| CacheConnection::connect(transport, address)),
            fetch: None,
            has_request: false,
            is_cache_source_follower: false,
            active_ms: transport.now_ms,
        }
    }

    /// Makes the follower serve the fetches itself. It would relay one with a cache to the host.
    pub fn mark_as_cache_source(&mut self) {
        if !std::mem::replace(&mut self.is_cache_source_follower, true) {
            (self.socket).send_frame(&ClientFrame::Relayed { is_final: true });
        }
    }

    pub fn close(self, transport: &mut Transport) {
        self.socket.close(transport);
        let close_cache = self
            .cache
            .map(|cache| ClientOutput::Close { socket: cache.id });
        transport.outputs.extend(close_cache);
    }

    pub fn has_failed_cache(&self) -> bool {
        self.cache
            .as_ref()
            .is_some_and(|cache| cache.failure.is_some())
    }

    /// Returns when to close the connection, so that idle replicas do not use up those of a cache.
    pub fn get_expiry_ms(&self) -> Option<u64> {
        (self.cache.is_some() && !self.is_fetching()).then_some(self.active_ms + CACHE_LINGER_MS)
    }

    pub fn has_output(&self) -> bool {
        self.socket.has_output() || self.cache.as_ref().is_some_and(CacheConnection::has_output)
    }

    pub fn flush_output(&mut self, transport: &mut Transport) {
        self.socket.flush_output(transport, self.is_fetching());
        if let Some(cache) = &mut self.cache {
            cache.flush_output(transport);
        }
    }

    pub fn is_fetching(&self) -> bool {
        self.fetch.is_some()
    }

    /// Returns whether a request for deltas would get its answer through the cache.
    pub fn accepts_request(&self) -> bool {
        self.cache.is_some()
            && (self.fetch.as_ref()).is_some_and(|fetch| {
                fetch.unsent_request.is_none() && fetch.delegation.stream == Stream::Transcripts
            })
    }

    fn get_connect_deadline_ms(&self) -> Option<u64> {
        let start_ms = self.socket.get_connect_start_ms()?;
        self.connect_timeout_ms?;
        Some(self.connect_deadline_ms.unwrap_or(start_ms))
    }

    /// Returns the delegation if this client's network has no route to the address, or if that is a member
    /// although the `session` is with a site node.
    pub fn take_fetch_if_unusable(&mut self, now_ms: u64, session: &Socket) -> Option<Delegation> {
        if let Some(timeout_ms) = self.connect_timeout_ms {
            self.connect_deadline_ms.get_or_insert(now_ms + timeout_ms);
        }
        let has_failed = self.connect_timeout_ms.is_some()
            && !self.socket.is_connected
            && self.socket.error.is_some();
        let is_late = self
            .get_connect_deadline_ms()
            .is_some_and(|time_ms| time_ms <= now_ms);
        let is_off_site = session.is_only_route
            && self.socket.has_answered
            && !self.socket.is_only_route
            && self.socket.address != session.address;
        Some(
            self.fetch
                .take_if(|_| has_failed || is_late || is_off_site)?
                .delegation,
        )
    }

    pub fn start_fetch(&mut self, request: FetchRequest) {
        self.fetch = Some(Fetch {
            delegation: request.delegation,
            progress: (request.position, usize::MAX),
            deadline_ms: None,
            unsent_request: Some(request.into()),
        });
        self.send_request();
    }

    fn send_request(&mut self) {
        let identity = self.cache.as_ref().map(|cache| cache.identity);
        if identity != Some(None)
            && let Some(mut request) = self
                .fetch
                .as_mut()
                .and_then(|fetch| fetch.unsent_request.take())
        {
            request.cache = identity.flatten();
            self.socket.send_frame(&ClientFrame::Fetch(request));
        }
    }

    fn receive_frame(&mut self) -> Result<Option<ServerFrame>, SyncError> {
        match &mut self.cache {
            Some(cache) => cache.receive_frame(&mut self.socket),
            None => self.socket.receive_frame(),
        }
    }

    pub fn receive_entries(
        &mut self,
        transport: &mut Transport,
        inbox: &mut Inbox,
    ) -> Result<(), SyncError> {
        let now_ms = transport.now_ms;
        self.socket.check_keepalive(transport);
        self.socket.get_silence_error().map_or(Ok(()), Err)?;
        if let Some(cache) = &mut self.cache {
            cache.exchange_blocks(transport, &mut self.socket)?;
            self.send_request();
        }
        if self.is_fetching() {
            self.active_ms = now_ms;
        }
        while !inbox.is_full()
            && let Some(frame) = self.receive_frame()?
        {
            self.has_request &= !matches!(frame, ServerFrame::ReadFinished);
            inbox.add_frame(frame)?;
        }
        let position = inbox.get_position();
        let progress = (position, self.socket.get_buffered_bytes());
        self.fetch.take_if(|fetch| match fetch.delegation.stream {
            Stream::Transcripts => position.transcript_offset >= fetch.delegation.end_offset,
            _ => position.entry_offset >= fetch.delegation.end_offset,
        });
        let Some(fetch) = &mut self.fetch else {
            return Ok(());
        };
        let stall_ms = now_ms + STALL_TIMEOUT_FACTOR * self.socket.get_timeout_ms();
        let is_waiting_for_cache = self.cache.as_ref().is_some_and(CacheConnection::is_waiting);
        if is_waiting_for_cache || (inbox.is_full() && !inbox.blobs.is_finished()) {
            // No commit follows this turn, so the next one need not start at once.
            fetch.deadline_ms = Some(stall_ms);
        } else if progress != fetch.progress || inbox.is_full() {
            (fetch.progress, fetch.deadline_ms) = (progress, None);
        } else if now_ms >= *fetch.deadline_ms.get_or_insert(stall_ms) {
            let address = self.socket.address.clone();
            return Err(SyncError::Unavailable(Cause::LaggingFollower { address }));
        }
        Ok(())
    }

    pub fn get_deadline_ms(&self, now_ms: u64) -> u64 {
        let fetch_deadline_ms = self
            .fetch
            .as_ref()
            .map_or(u64::MAX, |fetch| fetch.deadline_ms.unwrap_or(now_ms));
        let connect_deadline_ms = self
            .get_connect_deadline_ms()
            .filter(|_| self.is_fetching());
        fetch_deadline_ms
            .min(connect_deadline_ms.unwrap_or(u64::MAX))
            .min(self.get_expiry_ms().unwrap_or(u64::MAX))
            .min(
                self.cache
                    .as_ref()
                    .and_then(CacheConnection::get_deadline_ms)
                    .unwrap_or(u64::MAX),
            )
            .min(self.socket.get_deadline_ms(now_ms))
    }
}

/// Maps the host's `source` to one of the site nodes or ingresses in `servers`, so that the host's
/// balancing of its sources balances those. Clients of `current` choose among its neighbours.
pub fn select_entry_point(servers: &[String], current: &str, (index, count): (u32, u32)) -> String {
    let (index, count) = (index as usize, (count as usize).max(1));
    let position = servers.iter().position(|server| server == current);
    position
        .map_or(current, |position| {
            &servers[(position - position % count + index) % servers.len()]
        })
        .to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sources_map_to_distinct_entry_points() {
        let servers = ["a", "b", "c", "d", "e", "f"].map(String::from);
        let list_choices = |server_count: usize, current| {
            [0, 1, 2]
                .map(|index| select_entry_point(&servers[..server_count], current, (index, 3)))
                .concat()
        };
        assert_eq!(list_choices(1, "a"), "aaa");
        assert_eq!(list_choices(3, "c"), "abc");
        assert_eq!(list_choices(6, "e"), "def");
        assert_eq!(list_choices(3, "x"), "xxx");
    }
}
