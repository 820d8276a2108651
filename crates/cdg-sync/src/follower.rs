//! A download that the host has delegated to a follower. Any failure returns it to the host.

use cdg_wire::{ClientFrame, Delegation, DownloadPosition, FetchRequest, Stream};

use super::inbox::Inbox;
use super::socket::{Socket, Transport};
use super::{Cause, SyncError};

/// A follower that answers pings but sends no entries for this many response timeouts is not
/// receiving the log.
const STALL_TIMEOUT_FACTOR: u64 = 2;

/// The time for TCP to connect to another address than the session's, beyond two round trips.
const CONNECT_TIMEOUT_MS: u64 = 30;

struct Fetch {
    delegation: Delegation,
    /// The received position and the buffered bytes at the last check.
    progress: (DownloadPosition, usize),
    /// Unset in a turn with progress, because the store may take long in that turn.
    deadline_ms: Option<u64>,
}

pub struct FollowerConnection {
    pub socket: Socket,
    fetch: Option<Fetch>,
    /// `None` if the address is known to be reachable.
    connect_timeout_ms: Option<u64>,
}

impl FollowerConnection {
    pub fn connect(transport: &mut Transport, address: String, session: &Socket) -> Self {
        let is_known =
            address == session.address || transport.configured_servers.contains(&address);
        Self {
            connect_timeout_ms: (!is_known)
                .then_some(CONNECT_TIMEOUT_MS + 2 * session.link.round_trip_ms),
            socket: Socket::connect(transport, address),
            fetch: None,
        }
    }

    pub fn is_fetching(&self) -> bool {
        self.fetch.is_some()
    }

    fn get_connect_deadline_ms(&self) -> Option<u64> {
        Some(self.socket.get_connect_start_ms()? + self.connect_timeout_ms?)
    }

    /// Returns the delegation if this client's network has no route to the address, or if that is a member
    /// although the `session` is with a site node.
    pub fn take_fetch_if_unusable(&mut self, now_ms: u64, session: &Socket) -> Option<Delegation> {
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
        });
        self.socket.send_frame(&ClientFrame::Fetch(request.into()));
    }

    pub fn receive_entries(
        &mut self,
        transport: &mut Transport,
        inbox: &mut Inbox,
    ) -> Result<(), SyncError> {
        let now_ms = transport.now_ms;
        self.socket.check_keepalive(transport);
        self.socket.get_silence_error().map_or(Ok(()), Err)?;
        while !inbox.is_full()
            && let Some(frame) = self.socket.receive_frame()?
        {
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
        if inbox.is_full() && !inbox.blobs.is_finished() {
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
