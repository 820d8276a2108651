//! Where and when to connect: server rotation, backoff with jitter, and probes.
//!
//! Silence alone never closes a connection, because the link may only be slow or briefly down. The
//! dialer opens *probes* to other nodes beside it, and the connection that answers first is kept. A
//! probe also moves a long-lived client from a node that relays its session to the host.

use std::collections::VecDeque;

use cdg_wire::timeline::is_other_restore;
use cdg_wire::{ClientFrame, FailoverHint, Refusal, ServerFrame};

use super::socket::{RESPONSE_TIMEOUT_MS, Socket, Transport};
use super::{Cause, SyncError};

const MIN_BACKOFF_MS: u64 = 5;
/// Another server is probed if TCP has not connected after this long.
const CONNECT_DELAY_MS: u64 = 300;
/// A new client knows nothing about its servers, so it starts one probe early: if TCP has not
/// connected after this long, or if no answer follows within this and a few round trips.
const FIRST_PROBE_DELAY_MS: u64 = 25;
/// After a failure, all clients of a node reconnect at once. Each handshake that is waiting for its
/// turn then delays the next probe by this long, because further ones would only lengthen the queues.
const HANDSHAKE_WAIT_MS: u64 = 5000;
/// The oldest probe is closed for a further one. It has then waited for several seconds, so an
/// overloaded node has had time for its handshake.
const MAX_PROBE_COUNT: usize = 4;
/// More consecutive redirects than this are a loop between nodes with old routes.
const MAX_REDIRECT_COUNT: u32 = 3;
/// A refused certificate is fatal only after this many, because an address may lead to several nodes.
const MIN_CERTIFICATE_FAILURE_COUNT: u32 = 16;
const MAX_SERVER_COUNT: usize = 64;
/// A client that only listens lets the others reconnect first, for at most this long.
const MAX_IDLE_DELAY_MS: u64 = 3000;
/// Connections that can wait are opened after a random time up to the *spread*: this minimum, and a
/// multiple of the host's idle delay, which grows with its number of clients.
const MIN_SPREAD_MS: u64 = 200;
const SPREAD_FACTOR: u64 = 24;
/// Limits the spread when a new connection moves to its host.
const MAX_HINT_DELAY_MS: u64 = 2000;
/// Each turn with progress shortens that wait by this much, so that the few sessions with most of
/// the traffic leave the relay first.
const HINT_ADVANCE_MS: u64 = 2000;
const HINT_RETRY_DELAY_MS: u64 = 300_000;
const MAX_RETRANSMISSION_WAIT_MS: u64 = 8000;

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

/// Whether a relayed session may move to its host.
#[derive(Clone, Copy, PartialEq)]
pub enum Relocation {
    Never,
    Later,
    Now,
    /// As `Now`, and the host is dialed without a delay.
    BeforeUpload,
}

pub struct Dialer {
    /// The configured servers, then the hinted ones that have answered.
    servers: Vec<String>,
    configured_count: usize,
    /// The server that was dialed last.
    server_index: usize,
    /// It is dialed next, in place of the next server.
    next_address: Option<String>,
    /// Clients of a site node or an ingress dial only the configured servers.
    follows_hints: bool,
    /// The servers whose certificates were refused since the last success.
    untrusted_servers: Vec<String>,
    certificate_failure_count: u32,
    /// The timeline of the store, or 0 without one.
    pub expected_timeline: u64,
    /// The servers of another restore that have refused the token since the last success.
    refusing_servers: Vec<String>,
    first_failure_ms: Option<u64>,
    redirect_count: u32,
    pub retry_ms: u64,
    /// The part of `retry_ms` that applies only while there is nothing to upload.
    idle_delay_ms: u64,
    /// The frame that a probe's final destination answers with a pong.
    probe_frame: ClientFrame,
    /// Oldest first.
    pub probes: VecDeque<Socket>,
    /// The time of the next probe, while the current connection is silent or connecting.
    probe_ms: Option<u64>,
    /// The time of the next probe to a hinted host.
    hint_ms: Option<u64>,
    /// Whether that is not the first one for the current connection.
    is_hint_retry: bool,
    /// The time at which a probe that has answered replaces the current connection.
    replacement_ms: Option<u64>,
    /// Whether any connection has answered, or any probe has started.
    has_history: bool,
    /// Whether the current connection goes to a node that another one has named after a failure.
    is_reconnecting: bool,
    /// Whether the current connection was restarted. All clients of its node may then be moving at once.
    is_restarted: bool,
    /// Whether no server was reachable for a time since the session was last on its host.
    has_had_outage: bool,
    spread_ms: u64,
}

impl Dialer {
    pub fn new(servers: Vec<String>, first_index: usize, probe_frame: ClientFrame) -> Self {
        Self {
            configured_count: servers.len(),
            server_index: first_index,
            next_address: servers.get(first_index).cloned(),
            servers,
            follows_hints: true,
            untrusted_servers: Vec::new(),
            certificate_failure_count: 0,
            expected_timeline: 0,
            refusing_servers: Vec::new(),
            first_failure_ms: None,
            redirect_count: 0,
            retry_ms: 0,
            idle_delay_ms: 0,
            probe_frame,
            probes: VecDeque::new(),
            probe_ms: None,
            hint_ms: None,
            is_hint_retry: false,
            replacement_ms: None,
            has_history: false,
            is_reconnecting: false,
            is_restarted: false,
            has_had_outage: false,
            spread_ms: MIN_SPREAD_MS,
        }
    }

    /// Returns the probe that is furthest ahead, or else a new connection.
    pub fn open_socket(&mut self, transport: &mut Transport) -> Result<Socket, SyncError> {
        (self.probe_ms, self.hint_ms, self.replacement_ms) = (None, None, None);
        let get_rank = |index: &usize| {
            (
                self.probes[*index].has_answered,
                self.probes[*index].is_connected,
            )
        };
        let best_index = (0..self.probes.len()).max_by_key(get_rank);
        self.is_reconnecting = best_index.is_some()
            || (self.next_address.is_some()
                && (self.redirect_count > 0 || self.first_failure_ms.is_some()));
        match best_index.and_then(|index| self.probes.remove(index)) {
            Some(probe) => {
                // A suspected socket has no timer of its own.
                self.probe_ms = probe.is_suspected().then_some(transport.now_ms);
                Ok(probe)
            }
            None if self.servers.is_empty() => Err(SyncError::Invalid(Cause::NoServer)),
            None => Ok(Socket::connect(transport, self.take_address(None))),
        }
    }

    fn take_address(&mut self, avoided: Option<&str>) -> String {
        if let Some(address) = self.next_address.take() {
            return address;
        }
        let indexes = (1..=self.servers.len())
            .map(|distance| (self.server_index + distance) % self.servers.len());
        let get_penalty = |&index: &usize| {
            let server = &self.servers[index];
            let is_probed = self.probes.iter().any(|probe| probe.address == *server);
            (
                self.untrusted_servers.contains(server),
                is_probed || Some(&**server) == avoided,
            )
        };
        self.server_index = indexes.min_by_key(get_penalty).unwrap_or(0);
        self.servers[self.server_index].clone()
    }

    fn accept_hint(&mut self, address: String) {
        if self.follows_hints || self.servers.contains(&address) {
            self.next_address = Some(address);
        }
    }

    /// Closes a connection that has not failed, and all probes. Its server is dialed next.
    pub fn close_socket(&mut self, transport: &mut Transport, socket: Socket) {
        self.close_probes(transport);
        self.next_address =
            (socket.has_answered && !socket.is_suspected()).then(|| socket.address.clone());
        socket.close(transport);
    }

    pub fn close_probes(&mut self, transport: &mut Transport) {
        std::mem::take(&mut self.probes)
            .into_iter()
            .for_each(|probe| probe.close(transport));
    }

    /// Runs the probes beside `current`, after its keepalive check. Returns whether one should replace
    /// it, in which case [`Self::open_socket`] returns that one.
    pub fn advance_probes(
        &mut self,
        transport: &mut Transport,
        current: &Socket,
        hint: Option<&FailoverHint>,
        relocation: Relocation,
    ) -> bool {
        let now_ms = transport.now_ms;
        if current.has_answered {
            (self.follows_hints, self.has_history) = (!current.is_only_route, true);
        }
        if let Some(hint) = hint {
            self.spread_ms = MIN_SPREAD_MS
                + SPREAD_FACTOR * MAX_IDLE_DELAY_MS.min(hint.max_idle_delay_ms.into());
        }
        self.check_probes(transport);
        self.replacement_ms = self.has_answer().then(|| {
            self.replacement_ms
                .unwrap_or_else(|| now_ms + self.get_retransmission_wait_ms(now_ms, current))
        });
        let mut is_replaced = self.replacement_ms.is_some_and(|time_ms| time_ms <= now_ms);
        if current.is_suspected() || !current.is_connected {
            self.probe_during_silence(
                transport,
                current,
                hint.and_then(|hint| hint.successor.as_ref()),
            );
        } else if current.has_answered {
            (self.probe_ms, self.replacement_ms) = (None, None);
            let host = current
                .host_hint
                .as_ref()
                .filter(|_| self.follows_hints && relocation != Relocation::Never);
            if relocation == Relocation::BeforeUpload
                && !(self.is_hint_retry && self.hint_ms.is_some())
            {
                self.hint_ms = Some(now_ms);
            }
            self.follow_host_hint(transport, host);
            is_replaced = matches!(relocation, Relocation::Now | Relocation::BeforeUpload)
                && (self.probes.iter()).any(|probe| probe.has_answered && !probe.is_suspected());
        } else {
            self.probe_during_handshake(transport, current);
        }
        self.probes
            .iter_mut()
            .for_each(|probe| probe.flush_output(transport, !probe.has_answered));
        is_replaced
    }

    pub fn has_answer(&self) -> bool {
        self.probes.iter().any(|probe| probe.has_answered)
    }

    fn probe_during_silence(
        &mut self,
        transport: &mut Transport,
        current: &Socket,
        successor: Option<&String>,
    ) {
        let now_ms = transport.now_ms;
        let delay_ms = match current.is_suspected() {
            true => 0,
            false if self.servers.iter().all(|server| *server == current.address) => {
                RESPONSE_TIMEOUT_MS
            }
            false if self.has_history => CONNECT_DELAY_MS,
            false => FIRST_PROBE_DELAY_MS,
        };
        if let Some(address) =
            successor.filter(|address| self.probe_ms.is_none() && **address != current.address)
        {
            self.accept_hint(address.clone());
        }
        if self.probes.len() == MAX_PROBE_COUNT && current.get_stall_start_ms().is_none() {
            self.close_probes_after_outage(transport);
        }
        let probe_ms = self.probe_ms.unwrap_or(now_ms + delay_ms);
        self.probe_ms = Some(probe_ms.max(self.get_handshake_deadline_ms(current)));
        if !self.has_answer() && self.probe_ms <= Some(now_ms) {
            let address = self.take_address(Some(&current.address));
            let start_ms = *self.first_failure_ms.get_or_insert(now_ms);
            // A hinted address may be unreachable from the client's network.
            let delay_ms = match self.servers.contains(&address) {
                // A node has redirected to the silent host, and may soon know a new one.
                true if address == current.address && self.redirect_count > 0 => {
                    transport.draw_backoff_ms(start_ms, MIN_BACKOFF_MS)
                }
                true if current.get_stall_start_ms().is_some() => current.get_timeout_ms(),
                true => transport.draw_backoff_ms(start_ms, RESPONSE_TIMEOUT_MS),
                false => CONNECT_DELAY_MS,
            };
            self.probe_ms = Some(now_ms + delay_ms);
            self.start_probe(transport, address);
        }
    }

    /// When the first of several probes connects, the others soon would too. A whole office may be
    /// returning, so each client makes one handshake, and moves to its host only gradually.
    fn close_probes_after_outage(&mut self, transport: &mut Transport) {
        if self.probes.iter().all(|probe| !probe.is_connected) {
            self.has_had_outage = true;
        } else if self.has_had_outage {
            for probe in std::mem::take(&mut self.probes) {
                match probe.is_connected {
                    true => self.probes.push_back(probe),
                    false => probe.close(transport),
                }
            }
        }
    }

    fn get_handshake_deadline_ms(&self, current: &Socket) -> u64 {
        // The kernel of a silent node may still accept connections.
        let probes = self
            .probes
            .iter()
            .filter(|probe| probe.address != current.address || self.servers.len() == 1);
        let sockets = probes.chain(self.is_reconnecting.then_some(current));
        let start_times = sockets
            .filter(|socket| !socket.has_answered)
            .filter_map(|socket| socket.connected_ms);
        let (count, last_ms) = start_times.fold((0, 0), |(count, last_ms), time_ms| {
            (count + 1, time_ms.max(last_ms))
        });
        last_ms + count * HANDSHAKE_WAIT_MS
    }

    fn probe_during_handshake(&mut self, transport: &mut Transport, current: &Socket) {
        let now_ms = transport.now_ms;
        // On a long link, a probe that is behind would only cost a handshake.
        if self
            .probes
            .iter()
            .all(|probe| !probe.is_connected && Some(probe.dialed_ms) < current.connected_ms)
        {
            self.close_probes(transport);
        }
        // A reconnecting client waits longer, because a slow handshake may mean that all are reconnecting.
        let delay_ms = FIRST_PROBE_DELAY_MS + 4 * current.round_trip_ms;
        let is_raced = !self.has_history && self.servers.len() > 1;
        self.probe_ms = match self.is_restarted && self.next_address.is_some() {
            // The node may have given up the session because it is slow.
            true => self
                .probe_ms
                .or_else(|| Some(now_ms + MIN_SPREAD_MS + transport.draw_number(self.spread_ms))),
            false => current
                .connected_ms
                .filter(|_| is_raced)
                .map(|time_ms| time_ms + delay_ms),
        };
        if self
            .probe_ms
            .take_if(|probe_ms| *probe_ms <= now_ms)
            .is_some()
        {
            let address = self.take_address(Some(&current.address));
            self.start_probe(transport, address);
        }
    }

    /// If the probes were slow to connect too, the client's own link was down or congested. TCP then
    /// resumes within about the length of the silence, and a transfer that waits for it repeats nothing.
    fn get_retransmission_wait_ms(&self, now_ms: u64, current: &Socket) -> u64 {
        let delays = self
            .probes
            .iter()
            .map(|probe| probe.connected_ms.unwrap_or(now_ms) - probe.dialed_ms);
        let max_wait_ms = MAX_RETRANSMISSION_WAIT_MS.min(16 * delays.max().unwrap_or(0));
        current
            .get_stall_start_ms()
            .map_or(0, |start_ms| max_wait_ms.min(now_ms - start_ms))
    }

    /// Keeps only a probe to `host`, and starts one when it is due.
    fn follow_host_hint(&mut self, transport: &mut Transport, host: Option<&String>) {
        let now_ms = transport.now_ms;
        // A connected probe may be waiting for its handshake. Closing it would leave the session relayed.
        let has_failed = |probe: &Socket| {
            probe.is_suspected()
                && (probe.connected_ms).is_none_or(|time_ms| time_ms + HANDSHAKE_WAIT_MS <= now_ms)
        };
        if self
            .probes
            .iter()
            .any(|probe| Some(&probe.address) != host || has_failed(probe))
        {
            self.close_probes(transport);
        }
        let Some(host) = host else {
            (self.hint_ms, self.has_had_outage) = (None, false);
            return;
        };
        let is_mass_move = self.is_restarted || self.has_had_outage;
        let spread_ms = if is_mass_move {
            self.spread_ms
        } else {
            self.spread_ms.min(MAX_HINT_DELAY_MS)
        };
        self.is_hint_retry &= self.hint_ms.is_some();
        let hint_ms = self
            .hint_ms
            .get_or_insert_with(|| now_ms + transport.draw_number(spread_ms));
        if transport.progress_ms == now_ms && is_mass_move && !self.is_hint_retry {
            *hint_ms = hint_ms.saturating_sub(HINT_ADVANCE_MS);
        }
        if *hint_ms <= now_ms {
            (self.hint_ms, self.is_hint_retry) = (Some(now_ms + HINT_RETRY_DELAY_MS), true);
            self.start_probe(transport, host.clone());
        }
    }

    fn start_probe(&mut self, transport: &mut Transport, address: String) {
        if self.probes.len() == MAX_PROBE_COUNT
            && let Some(oldest) = self.probes.pop_front()
        {
            oldest.close(transport);
        }
        self.has_history = true;
        let mut probe = Socket::connect(transport, address);
        probe.send_frame(&self.probe_frame);
        self.probes.push_back(probe);
    }

    /// Removes the probes that have failed, and brings the next one forward.
    fn check_probes(&mut self, transport: &mut Transport) {
        let recent_probes = self.probes.iter().filter(|probe| !probe.is_suspected());
        let recent_addresses = Vec::from_iter(recent_probes.map(|probe| probe.address.clone()));
        for mut probe in std::mem::take(&mut self.probes) {
            probe.check_keepalive(transport);
            let failure = match probe.receive_frame() {
                Ok(None) => {
                    self.probes.push_back(probe);
                    continue;
                }
                // The host gets one new connection at a time.
                Ok(Some(ServerFrame::Refused(Refusal::Redirect { address })))
                    if recent_addresses.contains(&address) =>
                {
                    Failure::Error(Refusal::Redirect { address }.into())
                }
                // The probed node has itself become the host, or has lost its link to the old one.
                Ok(Some(ServerFrame::Refused(Refusal::Retry { delay_ms: 0, .. }))) => {
                    Failure::Refused(Refusal::Redirect {
                        address: probe.address.clone(),
                    })
                }
                Ok(Some(ServerFrame::Refused(refusal))) => Failure::Refused(refusal),
                Ok(Some(_)) => SyncError::from_protocol_violation("unexpected frame").into(),
                Err(error) => error.into(),
            };
            let (retry_ms, _) = self.record_failure(transport, Some(probe), failure);
            self.probe_ms = self.probe_ms.map(|probe_ms| probe_ms.min(retry_ms));
        }
    }

    /// Returns the time of the next call of [`Self::advance_probes`].
    pub fn get_probe_deadline_ms(&self, now_ms: u64) -> Option<u64> {
        let deadlines = self
            .probes
            .iter()
            .map(|probe| probe.get_deadline_ms(now_ms));
        deadlines
            .chain(self.replacement_ms.or(self.probe_ms).or(self.hint_ms))
            .min()
    }

    /// Adjusts the attempt that [`Self::handle_failure`] has scheduled after the loss of a host.
    pub fn apply_failover_hint(
        &mut self,
        transport: &mut Transport,
        hint: FailoverHint,
        is_urgent: bool,
    ) {
        if let Some(address) = hint.successor.filter(|_| self.next_address.is_none()) {
            self.accept_hint(address);
        }
        if !is_urgent && self.probes.is_empty() {
            self.idle_delay_ms =
                transport.draw_number(MAX_IDLE_DELAY_MS.min(hint.max_idle_delay_ms.into()));
            self.retry_ms += self.idle_delay_ms;
        }
    }

    pub fn cancel_idle_delay(&mut self) {
        self.retry_ms -= std::mem::take(&mut self.idle_delay_ms);
    }

    pub fn reset_backoff(&mut self) {
        (
            self.first_failure_ms,
            self.redirect_count,
            self.retry_ms,
            self.idle_delay_ms,
        ) = (None, 0, 0, 0);
        self.untrusted_servers.clear();
        self.refusing_servers.clear();
        self.certificate_failure_count = 0;
    }

    /// Restarts or closes `socket`, and schedules the next attempt. Returns the error to report, or `None` for a
    /// redirect.
    pub fn handle_failure(
        &mut self,
        transport: &mut Transport,
        mut socket: Option<Socket>,
        failure: Failure,
    ) -> Option<SyncError> {
        self.is_restarted = false;
        if let Failure::Refused(refusal) = &failure
            && self.redirect_count < MAX_REDIRECT_COUNT
            && !self.has_answer()
            && let Some(socket) =
                socket.take_if(|socket| socket.is_restartable && socket.error.is_none())
        {
            self.close_probes(transport);
            self.probes.push_back(socket.restart(transport));
            (
                self.is_restarted,
                self.next_address,
                self.retry_ms,
                self.idle_delay_ms,
            ) = (true, None, 0, 0);
            self.redirect_count += 1;
            if let Refusal::Redirect { address } = refusal {
                self.accept_hint(address.clone());
            }
            return None;
        }
        let (retry_ms, error) = self.record_failure(transport, socket, failure);
        // A probe that is in its handshake is ahead of any new connection.
        if !matches!(error, None | Some(SyncError::Unavailable(_)))
            || !self.probes.iter().any(|probe| probe.is_connected)
        {
            self.close_probes(transport);
        }
        self.retry_ms = if self.probes.is_empty() { retry_ms } else { 0 };
        self.idle_delay_ms = 0;
        error
    }

    /// Returns the time of the next attempt, and the error to report.
    fn record_failure(
        &mut self,
        transport: &mut Transport,
        socket: Option<Socket>,
        mut failure: Failure,
    ) -> (u64, Option<SyncError>) {
        let mut is_untrusted = false;
        self.next_address = None;
        if let Some(socket) = socket {
            if let Some(index) = self
                .servers
                .iter()
                .position(|server| *server == socket.address)
            {
                self.server_index = index;
            } else if socket.has_answered && self.servers.len() < MAX_SERVER_COUNT {
                self.servers.push(socket.address.clone());
            }
            match (&socket.error, &failure) {
                (Some(SyncError::Unauthorized(cause)), Failure::Error(_))
                    if self.mark_untrusted(&socket.address) =>
                {
                    failure = SyncError::Unavailable(cause.clone()).into();
                    is_untrusted = true;
                }
                (_, Failure::Refused(refusal @ Refusal::Unauthorized(_)))
                    if self.mark_refusing(&socket) =>
                {
                    failure = SyncError::Unavailable(refusal.to_string().into()).into();
                }
                // The relaying node has failed, and not the host.
                (Some(_), Failure::Error(_)) => socket
                    .host_hint
                    .iter()
                    .for_each(|host| self.accept_hint(host.clone())),
                _ => {}
            }
            socket.close(transport);
        }
        let (min_delay_ms, error) = match failure {
            Failure::Refused(Refusal::Redirect { address })
                if self.redirect_count < MAX_REDIRECT_COUNT =>
            {
                self.redirect_count += 1;
                self.accept_hint(address);
                return (transport.now_ms, None);
            }
            Failure::Refused(refusal @ Refusal::Retry { delay_ms, .. }) => {
                (delay_ms.into(), refusal.into())
            }
            Failure::Refused(refusal) => (0, refusal.into()),
            // Without a growing delay, so that a wrong token or authority is reported quickly.
            Failure::Error(error)
                if is_untrusted
                    && self.certificate_failure_count < MIN_CERTIFICATE_FAILURE_COUNT =>
            {
                return (transport.now_ms + MIN_BACKOFF_MS, Some(error));
            }
            Failure::Error(error) => (0, error),
        };
        let is_transient = matches!(error, SyncError::Unavailable(_));
        let min_delay_ms = if is_transient {
            MIN_BACKOFF_MS.max(min_delay_ms)
        } else {
            u64::MAX
        };
        let start_ms = *self.first_failure_ms.get_or_insert(transport.now_ms);
        self.redirect_count = 0;
        (
            transport.now_ms + transport.draw_backoff_ms(start_ms, min_delay_ms),
            Some(error),
        )
    }

    /// Records that the node of `socket` has refused the token. Returns whether another configured server
    /// may accept it, because that node belongs to a restore that the store has not synced with.
    fn mark_refusing(&mut self, socket: &Socket) -> bool {
        let is_other = |restore_id| is_other_restore(restore_id, self.expected_timeline);
        if !socket.restore_id.is_some_and(is_other)
            || self.refusing_servers.contains(&socket.address)
        {
            return false;
        }
        self.refusing_servers.push(socket.address.clone());
        self.refusing_servers.len() < self.configured_count
    }

    /// Records that the certificate of `address` was refused. Returns whether another node may be
    /// left to try.
    fn mark_untrusted(&mut self, address: &String) -> bool {
        if !self.untrusted_servers.contains(address) {
            self.untrusted_servers.push(address.clone());
        }
        let configured = &self.servers[..self.configured_count];
        self.certificate_failure_count = self.certificate_failure_count.saturating_add(1);
        self.certificate_failure_count < MIN_CERTIFICATE_FAILURE_COUNT
            || configured
                .iter()
                .any(|server| !self.untrusted_servers.contains(server))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_dialer() -> (Dialer, Transport) {
        let dialer = Dialer::new(vec!["host".into(), "other".into()], 0, ClientFrame::Ping);
        (dialer, Transport::new(String::new(), 1))
    }

    fn lose_host(is_urgent: bool) -> (Dialer, Transport) {
        let (mut dialer, mut transport) = create_dialer();
        let failure = SyncError::Unavailable("reset".into()).into();
        dialer.handle_failure(&mut transport, None, failure);
        let hint = FailoverHint {
            successor: Some("successor".into()),
            max_idle_delay_ms: u32::MAX,
        };
        dialer.apply_failover_hint(&mut transport, hint, is_urgent);
        (dialer, transport)
    }

    #[test]
    fn waiting_sync_dials_the_successor_without_the_idle_delay() {
        let (mut dialer, mut transport) = lose_host(true);
        assert!(dialer.retry_ms <= 10);
        let socket = dialer.open_socket(&mut transport).unwrap();
        assert_eq!(socket.address, "successor");
    }

    #[test]
    fn idle_delay_is_bounded_and_can_be_cancelled() {
        let (mut dialer, _) = lose_host(false);
        assert!((11..=10 + MAX_IDLE_DELAY_MS).contains(&dialer.retry_ms));
        dialer.cancel_idle_delay();
        assert!((1..=10).contains(&dialer.retry_ms));
    }

    #[test]
    fn bad_certificate_is_fatal_only_on_every_server() {
        let (mut dialer, mut transport) = create_dialer();
        let error = SyncError::Unauthorized("expired".into());
        let mut addresses = Vec::new();
        for count in 1..=MIN_CERTIFICATE_FAILURE_COUNT {
            let mut socket = dialer.open_socket(&mut transport).unwrap();
            addresses.push(socket.address.clone());
            socket.handle_closed(error.clone());
            let expected = match count {
                MIN_CERTIFICATE_FAILURE_COUNT => error.clone(),
                _ => SyncError::Unavailable("expired".into()),
            };
            assert_eq!(
                dialer.handle_failure(&mut transport, Some(socket), error.clone().into()),
                Some(expected)
            );
        }
        assert_eq!(addresses[..2], ["host", "other"]);
    }

    #[test]
    fn adopted_silent_probe_is_probed_in_turn() {
        let (mut dialer, mut transport) = create_dialer();
        let current = dialer.open_socket(&mut transport).unwrap();
        for now_ms in [0, 100, 200, 300, 5000] {
            transport.now_ms = now_ms;
            dialer.advance_probes(&mut transport, &current, None, Relocation::Never);
        }
        dialer.probes.truncate(1);
        assert!(dialer.open_socket(&mut transport).unwrap().is_suspected());
        assert_eq!(dialer.get_probe_deadline_ms(5000), Some(5000));
    }

    #[test]
    fn busy_relayed_session_probes_its_host_early_and_once() {
        let list_probe_times = |is_busy: bool| {
            let (mut dialer, mut transport) = create_dialer();
            (dialer.is_restarted, dialer.spread_ms) = (true, 72_000);
            Vec::from_iter((100..80_000).step_by(100).filter(|&now_ms| {
                (transport.now_ms, transport.progress_ms) = (now_ms, now_ms * u64::from(is_busy));
                dialer.follow_host_hint(&mut transport, Some(&"host".into()));
                dialer.probes.pop_back().is_some()
            }))
        };
        assert!(matches!(list_probe_times(true)[..], [..=3600]));
        assert!(matches!(list_probe_times(false)[..], [3601..=72_100]));
    }

    #[test]
    fn only_the_first_probe_that_connects_after_an_outage_is_kept() {
        let (mut dialer, mut transport) = create_dialer();
        let current = dialer.open_socket(&mut transport).unwrap();
        for now_ms in (0..40_000).step_by(100) {
            transport.now_ms = now_ms;
            dialer.advance_probes(&mut transport, &current, None, Relocation::Never);
        }
        assert_eq!(dialer.probes.len(), MAX_PROBE_COUNT);
        let expected_id = dialer.probes[1].id;
        dialer.probes[1].handle_connected();
        dialer.advance_probes(&mut transport, &current, None, Relocation::Never);
        assert!(dialer.probes.iter().map(|probe| probe.id).eq([expected_id]));
    }

    #[test]
    fn probed_node_that_becomes_the_host_is_probed_again_at_once() {
        let (mut dialer, mut transport) = create_dialer();
        dialer.start_probe(&mut transport, "other".into());
        (dialer.first_failure_ms, dialer.probe_ms, transport.now_ms) = (Some(0), Some(9000), 3000);
        let (mut bytes, reason) = (Vec::new(), "new host".into());
        let frame = ServerFrame::Refused(Refusal::Retry {
            delay_ms: 0,
            reason,
        });
        cdg_wire::ServerEncoder::default().encode_vectored(&frame, &mut bytes, &mut Vec::new());
        dialer.probes[0].handle_bytes(&bytes);
        dialer.check_probes(&mut transport);
        assert_eq!(
            (dialer.probe_ms, dialer.next_address.as_deref()),
            (Some(3000), Some("other"))
        );
    }

    #[test]
    fn backoff_grows_to_three_seconds() {
        let (mut dialer, mut transport) = create_dialer();
        let delays_ms = Vec::from_iter((0..60).map(|_| {
            transport.now_ms = dialer.retry_ms;
            dialer.handle_failure(
                &mut transport,
                None,
                SyncError::Unavailable("reset".into()).into(),
            );
            dialer.retry_ms - transport.now_ms
        }));
        assert!(
            delays_ms[0] <= 10 && (1500..=3000).contains(&delays_ms[59]),
            "{delays_ms:?}"
        );
    }

    #[test]
    fn single_address_is_dialed_again_after_a_bad_certificate() {
        let (mut dialer, mut transport) = (
            Dialer::new(vec!["balancer".into()], 0, ClientFrame::Ping),
            create_dialer().1,
        );
        let (mut socket, error) = (
            dialer.open_socket(&mut transport).unwrap(),
            SyncError::Unauthorized("expired".into()),
        );
        socket.handle_closed(error.clone());
        let result = dialer.handle_failure(&mut transport, Some(socket), error.into());
        assert_eq!(
            (result, dialer.retry_ms),
            (
                Some(SyncError::Unavailable("expired".into())),
                MIN_BACKOFF_MS
            )
        );
    }
}
