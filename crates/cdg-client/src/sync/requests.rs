//! Blocking requests outside a thread session: administration, thread lists and deletion.

use std::time::{Duration, Instant};

use bytes::Bytes;
use cdg_delta::BlobId;
use cdg_sync::{ClientOutput, RequestChannel, download_blob};
use cdg_wire::{Request, Response, ThreadName, ThreadSummary};

use super::connection::SocketEvent;
use super::network::Network;
use super::{ServerConfig, SyncError};

/// Each request waits when asked to and tries the other servers, until nothing has arrived for the
/// timeout. A request whose response is lost is sent again.
pub struct RequestClient {
    channel: RequestChannel,
    network: Network,
    epoch: Instant,
}

impl RequestClient {
    pub fn new(config: ServerConfig, timeout: Duration) -> Result<Self, SyncError> {
        let timeout_ms = timeout.as_millis().try_into().unwrap_or(u64::MAX);
        Ok(Self {
            channel: RequestChannel::new(
                config.servers.clone(),
                &config.token,
                timeout_ms,
                rand::random(),
            ),
            network: Network::new(config)?,
            epoch: Instant::now(),
        })
    }

    /// See [`RequestChannel::disable_reconnection`].
    pub fn disable_reconnection(&mut self) {
        self.channel.disable_reconnection();
    }

    /// See [`RequestChannel::get_refusing_restore_id`].
    pub(super) fn get_refusing_restore_id(&self) -> Option<u64> {
        self.channel.get_refusing_restore_id()
    }

    pub fn send_admin(&mut self, payload: Bytes) -> Result<Bytes, SyncError> {
        Ok(self.send_admin_batch([payload])?.remove(0))
    }

    /// Pipelines independent administrative requests, and returns their responses in the same order.
    pub fn send_admin_batch(
        &mut self,
        payloads: impl IntoIterator<Item = Bytes>,
    ) -> Result<Vec<Bytes>, SyncError> {
        let requests = Vec::from_iter(payloads.into_iter().map(Request::Admin));
        let get_payload = |response| match response {
            Response::Admin(payload) => Ok(payload),
            _ => Err(SyncError::from_protocol_violation(
                "expected an administrative response",
            )),
        };
        self.send_requests(&requests)?
            .into_iter()
            .map(get_payload)
            .collect()
    }

    /// Lists the first `limit` readable threads whose names start with `prefix`, sorted by name.
    /// Each round reads one page of every shard that can still contribute.
    pub fn list_threads(
        &mut self,
        prefix: &str,
        limit: usize,
    ) -> Result<Vec<ThreadSummary>, SyncError> {
        self.filter_threads(prefix, "", limit, |_| true)
    }

    /// As [`Self::list_threads`], for the threads after the name `after` that `is_selected`.
    pub fn filter_threads(
        &mut self,
        prefix: &str,
        after: &str,
        limit: usize,
        is_selected: impl Fn(&ThreadSummary) -> bool,
    ) -> Result<Vec<ThreadSummary>, SyncError> {
        let mut summaries: Vec<ThreadSummary> = Vec::new();
        // The first response tells the shard count.
        let (mut cursors, mut started_shard_count) = (vec![(0, after.to_owned())], 1);
        while !cursors.is_empty() {
            let (shards, requests): (Vec<_>, Vec<_>) = cursors
                .drain(..)
                .map(|(shard, after)| {
                    (
                        shard,
                        Request::ListThreads {
                            shard,
                            prefix: prefix.to_owned(),
                            after,
                        },
                    )
                })
                .unzip();
            for (shard, response) in shards.into_iter().zip(self.send_requests(&requests)?) {
                let Response::Threads {
                    shard_count,
                    threads,
                    next_after,
                } = response
                else {
                    return Err(SyncError::from_protocol_violation("expected a thread list"));
                };
                summaries.extend(threads.into_iter().filter(&is_selected));
                cursors.extend((!next_after.is_empty()).then_some((shard, next_after)));
                cursors.extend(
                    (started_shard_count..shard_count).map(|shard| (shard, after.to_owned())),
                );
                started_shard_count = shard_count;
            }
            summaries.sort_by(|left, right| left.name.cmp(&right.name));
            if let Some(first_excluded) = summaries.get(limit) {
                cursors.retain(|(_, after)| after.as_str() < first_excluded.name.as_str());
                summaries.truncate(limit);
            }
        }
        Ok(summaries)
    }

    /// Returns those of `names` that exist and are readable, sorted by name.
    pub fn get_threads(
        &mut self,
        mut names: Vec<ThreadName>,
    ) -> Result<Vec<ThreadSummary>, SyncError> {
        names.sort();
        let shard_count = self.get_shard_count()?;
        let requests = Vec::from_iter(names.iter().map(|name| Request::ListThreads {
            shard: cdg_wire::get_thread_shard(name, shard_count),
            prefix: name.to_string(),
            after: String::new(),
        }));
        let responses = names.iter().zip(self.send_requests(&requests)?);
        let summaries = responses.filter_map(|(name, response)| match response {
            Response::Threads { threads, .. } => {
                threads.into_iter().find(|thread| thread.name == *name)
            }
            _ => None,
        });
        Ok(summaries.collect())
    }

    pub fn get_shard_count(&mut self) -> Result<u32, SyncError> {
        let request = Request::ListThreads {
            shard: 0,
            prefix: String::new(),
            after: char::MAX.into(),
        };
        let Response::Threads { shard_count, .. } = self.send_request(&request)? else {
            return Err(SyncError::from_protocol_violation("expected a thread list"));
        };
        Ok(shard_count)
    }

    /// Makes the cluster redact `text` in the project's uploads for 90 days, or stops that. Its size
    /// must be within [`cdg_wire::FINGERPRINT_TEXT_BYTES`]. Without `is_active` it may be shorter, which ends its searches.
    pub fn set_fingerprint(
        &mut self,
        project: &str,
        text: &str,
        is_active: bool,
    ) -> Result<(), SyncError> {
        self.write_fingerprint(project, None, text, is_active)
    }

    /// As [`Self::set_fingerprint`], which also ends it, for the uploads of `thread` alone.
    pub fn add_thread_fingerprint(
        &mut self,
        thread: &ThreadName,
        text: &str,
    ) -> Result<(), SyncError> {
        self.write_fingerprint(thread.get_project(), Some(thread), text, true)
    }

    fn write_fingerprint(
        &mut self,
        project: &str,
        thread: Option<&ThreadName>,
        text: &str,
        is_active: bool,
    ) -> Result<(), SyncError> {
        let shard_count = self.get_shard_count()?;
        let shards = (0..shard_count).filter(|&shard| {
            thread.is_none_or(|thread| shard == cdg_wire::get_thread_shard(thread, shard_count))
        });
        let create_request = |shard, expected_revision| Request::SetFingerprint {
            shard,
            project: project.to_owned(),
            thread: thread.cloned(),
            text: text.to_owned(),
            is_active,
            expected_revision,
        };
        let mut pending = Vec::from_iter(shards.map(|shard| (shard, 0)));
        while !pending.is_empty() {
            let requests = pending
                .iter()
                .map(|&(shard, revision)| create_request(shard, Some(revision)));
            let responses = self.send_requests(&Vec::from_iter(requests))?;
            let results = pending.into_iter().zip(responses);
            pending = Vec::from_iter(results.filter_map(|((shard, _), response)| match response {
                Response::RevisionMismatch(revision) => Some((shard, revision)),
                _ => None,
            }));
        }
        Ok(())
    }

    /// Returns the content of the blob `id`, or `None` if it is erased.
    pub fn download_blob(&mut self, project: &str, id: BlobId) -> Result<Option<Bytes>, SyncError> {
        download_blob(project, id, |request| self.send_request(request))
    }

    pub fn delete_thread(&mut self, thread: &ThreadName) -> Result<(), SyncError> {
        self.send_request(&Request::DeleteThread {
            thread: thread.clone(),
        })
        .map(drop)
    }

    /// As [`Self::delete_thread`], but also if the bucket has lost objects of `thread`, or a forced
    /// recovery has lost the thread.
    pub fn force_delete_thread(&mut self, thread: &ThreadName) -> Result<(), SyncError> {
        match self.delete_thread(thread) {
            Err(SyncError::Invalid(_)) => {
                let thread = thread.clone();
                self.send_request(&Request::ForceDeleteThread { thread })
                    .map(drop)
            }
            result => result,
        }
    }

    pub fn send_request(&mut self, request: &Request) -> Result<Response, SyncError> {
        Ok(self.send_requests(std::slice::from_ref(request))?.remove(0))
    }

    /// Pipelines independent requests, and returns their responses in the same order.
    pub fn send_requests(&mut self, requests: &[Request]) -> Result<Vec<Response>, SyncError> {
        self.channel
            .start_batch(self.epoch.elapsed().as_millis() as u64, requests);
        // The connection may have closed since the last request.
        self.receive_events(Duration::ZERO);
        loop {
            self.channel
                .update_link(|socket| self.network.get_link_status(socket));
            let result = self
                .channel
                .advance(self.epoch.elapsed().as_millis() as u64);
            while let Some(output) = self.channel.poll_output() {
                match output {
                    ClientOutput::Connect { socket, address } => {
                        self.network.connect(socket, &address)?
                    }
                    ClientOutput::Send { socket, bytes } => self.network.send_bytes(socket, &bytes),
                    ClientOutput::Close { socket } => self.network.close(socket),
                    ClientOutput::SyncFinished { .. } => {}
                }
            }
            if let Some(result) = result {
                return result;
            }
            let deadline = Duration::from_millis(self.channel.get_deadline_ms());
            self.receive_events(deadline.saturating_sub(self.epoch.elapsed()));
        }
    }

    fn receive_events(&mut self, timeout: Duration) {
        self.network
            .poll_events(Some(timeout), |socket, event| match event {
                SocketEvent::Connected => self.channel.handle_connected(socket),
                SocketEvent::Received(bytes) => self.channel.handle_bytes(socket, bytes),
                SocketEvent::Closed(error) => self.channel.handle_closed(socket, error),
            });
    }
}
