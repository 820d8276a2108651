//! The client state machine for requests outside a session. Any node answers any request.

use std::collections::BTreeMap;

use cdg_wire::{ClientFrame, Refusal, Request, Response, ServerFrame, split_token};

use super::dialer::{Dialer, Failure, Relocation};
use super::requests::SilenceExtension;
use super::socket::{LinkStatus, Socket, Transport};
use super::{Cause, ClientOutput, SocketId, SyncError};

/// Runs one batch of pipelined requests at a time, and is driven like a [`super::SyncClient`]. A
/// request that is lost or refused with a retry delay is sent again, to the next server.
pub struct RequestChannel {
    transport: Transport,
    dialer: Dialer,
    socket: Option<Socket>,
    /// A batch fails after this long without progress.
    timeout_ms: u64,
    extension: SilenceExtension,
    /// Each with whether it is in flight.
    unanswered: BTreeMap<u64, (Request, bool)>,
    responses: BTreeMap<u64, Response>,
    next_id: u64,
    /// It ends the connection once no request is in flight.
    refusal: Option<Refusal>,
    last_error: Option<SyncError>,
    may_reconnect: bool,
    refusing_restore_id: Option<u64>,
}

impl RequestChannel {
    /// The servers are tried in order.
    pub fn new(servers: Vec<String>, token: &str, timeout_ms: u64, seed: u64) -> Self {
        Self {
            transport: Transport::new(split_token(token).0.to_owned(), seed),
            dialer: Dialer::new(servers, 0, ClientFrame::Ping),
            socket: None,
            timeout_ms,
            extension: SilenceExtension::default(),
            unanswered: BTreeMap::new(),
            responses: BTreeMap::new(),
            next_id: 0,
            refusal: None,
            last_error: None,
            may_reconnect: true,
            refusing_restore_id: None,
        }
    }

    /// Makes a batch fail as soon as a connection does.
    pub fn disable_reconnection(&mut self) {
        self.may_reconnect = false;
    }

    /// Returns the restore that the last failed connection's node has named when it refused the token.
    pub fn get_refusing_restore_id(&self) -> Option<u64> {
        self.refusing_restore_id
    }

    /// Replaces the previous batch.
    pub fn start_batch(&mut self, now_ms: u64, requests: &[Request]) {
        self.unanswered = (self.next_id..)
            .zip(requests.iter().map(|request| (request.clone(), false)))
            .collect();
        self.next_id += requests.len() as u64;
        (self.responses, self.refusal, self.last_error) = (BTreeMap::new(), None, None);
        self.transport.progress_ms = now_ms;
        self.dialer.reset_backoff();
    }

    fn find_socket(&mut self, id: SocketId) -> Option<&mut Socket> {
        self.socket
            .iter_mut()
            .chain(&mut self.dialer.probes)
            .find(|socket| socket.id == id)
    }

    /// See [`super::SyncClient::update_link`].
    pub fn update_link(&mut self, get_status: impl FnOnce(SocketId) -> LinkStatus) {
        if let Some(socket) = &mut self.socket {
            socket.link = get_status(socket.id);
        }
    }

    pub fn handle_connected(&mut self, socket: SocketId) {
        self.find_socket(socket).map(Socket::handle_connected);
    }

    pub fn handle_bytes(&mut self, socket: SocketId, bytes: &[u8]) {
        if let Some(socket) = self.find_socket(socket) {
            socket.handle_bytes(bytes);
        }
    }

    pub fn handle_closed(&mut self, socket: SocketId, error: SyncError) {
        if let Some(socket) = self.find_socket(socket) {
            socket.handle_closed(error);
        }
    }

    /// Returns the responses in the order of the requests, once the batch has ended.
    pub fn advance(&mut self, now_ms: u64) -> Option<Result<Vec<Response>, SyncError>> {
        self.transport.now_ms = now_ms;
        if let Err(failure) = self.exchange_frames() {
            self.unanswered
                .values_mut()
                .for_each(|(_, is_sent)| *is_sent = false);
            self.refusal = None;
            self.refusing_restore_id = self.socket.as_ref().and_then(|socket| socket.restore_id);
            match self
                .dialer
                .handle_failure(&mut self.transport, self.socket.take(), failure)
            {
                Some(error @ SyncError::Unavailable(Cause::Connection { .. }))
                    if !self.may_reconnect =>
                {
                    return Some(Err(error));
                }
                Some(error @ SyncError::Unavailable(_)) => self.last_error = Some(error),
                Some(error) => return Some(Err(error)),
                None => {}
            }
        }
        if self.unanswered.is_empty() {
            return Some(Ok(std::mem::take(&mut self.responses)
                .into_values()
                .collect()));
        }
        (now_ms >= self.get_expiry_ms()).then(|| {
            let error = self
                .last_error
                .take()
                .or_else(|| self.socket.as_ref()?.get_silence_error());
            let timeout_ms = self.timeout_ms;
            Err(error.unwrap_or(SyncError::Unavailable(Cause::RequestTimeout { timeout_ms })))
        })
    }

    fn exchange_frames(&mut self) -> Result<(), Failure> {
        let transport = &mut self.transport;
        let socket = match &mut self.socket {
            Some(socket) => socket,
            None if transport.now_ms < self.dialer.retry_ms => return Ok(()),
            None => self.socket.insert(self.dialer.open_socket(transport)?),
        };
        socket.check_keepalive(transport);
        self.extension.record_round_trip(transport, socket);
        while let Some(frame) = socket.receive_frame()? {
            match frame {
                ServerFrame::Refused(refusal) => return Err(Failure::Refused(refusal)),
                // An unknown ID belongs to an earlier batch.
                ServerFrame::Response { id, result } => {
                    match (self.unanswered.get_mut(&id), result) {
                        (None, _) => {}
                        (Some(_), Ok(response)) => {
                            self.unanswered.remove(&id);
                            self.responses.insert(id, response);
                            transport.progress_ms = transport.now_ms;
                        }
                        (
                            Some((_, is_sent)),
                            Err(refusal @ (Refusal::Retry { .. } | Refusal::Redirect { .. })),
                        ) => {
                            (*is_sent, self.refusal) = (false, Some(refusal));
                        }
                        (Some(_), Err(refusal)) => return Err(Failure::Refused(refusal)),
                    }
                }
                _ => return Err(SyncError::from_protocol_violation("unexpected frame").into()),
            }
        }
        if let Some(refusal) = self
            .refusal
            .take_if(|_| self.unanswered.values().all(|(_, is_sent)| !is_sent))
        {
            return Err(Failure::Refused(refusal));
        }
        if self
            .dialer
            .advance_probes(transport, socket, None, Relocation::Never)
        {
            std::mem::replace(socket, self.dialer.open_socket(transport)?).close(transport);
            self.unanswered
                .values_mut()
                .for_each(|(_, is_sent)| *is_sent = false);
            self.refusal = None;
        }
        for (&id, (request, is_sent)) in self
            .unanswered
            .iter_mut()
            .filter(|_| self.refusal.is_none())
        {
            if !std::mem::replace(is_sent, true) {
                socket.send_frame(&ClientFrame::Request {
                    id,
                    request: request.clone(),
                });
            }
        }
        socket.flush_output(transport, !self.unanswered.is_empty());
        Ok(())
    }

    pub fn poll_output(&mut self) -> Option<ClientOutput> {
        self.transport.outputs.pop_front()
    }

    fn get_expiry_ms(&self) -> u64 {
        (self.transport.progress_ms + self.extension.get_duration_ms())
            .saturating_add(self.timeout_ms)
    }

    /// Returns the time of the next turn if no input arrives.
    pub fn get_deadline_ms(&self) -> u64 {
        let now_ms = self.transport.now_ms;
        let deadline_ms = self.socket.as_ref().map_or(self.dialer.retry_ms, |socket| {
            socket.get_deadline_ms(now_ms).min(
                self.dialer
                    .get_probe_deadline_ms(now_ms)
                    .unwrap_or(u64::MAX),
            )
        });
        deadline_ms.min(self.get_expiry_ms())
    }
}
