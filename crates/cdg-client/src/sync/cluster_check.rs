//! Approves the cluster of a session.
//!
//! Invariant: a store takes an acknowledgement only if no configured server answers for a later running
//! restore of that cluster or, if the store is new, for any other. Old nodes beside their restore, and a
//! cluster beside a test restore, look the same, so the store refuses both clusters. A restore
//! that is older than the store's token gives no status, but it names itself when it refuses the token.
//!
//! Members are not asked, because a cluster stops by itself when a later restore answers at the address
//! of one. Any other server is, but a silent one delays only one sync in each [`MARKER_LIFETIME`].

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};
use std::thread::Builder;
use std::time::Duration;

use cdg_sync::UnapprovedCluster;
use cdg_wire::timeline::{is_other_restore, is_superseded};
use mio::Waker;

use super::status::{STATUS_TIMEOUT, Status, create_client, fetch_status};
use super::{Cause, ServerConfig, SyncError};
use crate::get_config_directory;

const MARKER_LIFETIME: Duration = Duration::from_secs(600);
const SILENCE_DIRECTORY: &str = "silent-servers";
const MEMBERS_DIRECTORY: &str = "member-lists";

/// A file whose modification time says when a fact about some addresses was last observed. It is a cache.
struct Marker(Option<PathBuf>);

impl Marker {
    fn new(directory: &str, addresses: &str) -> Self {
        let name = blake3::hash(addresses.as_bytes()).to_hex();
        Self(get_config_directory().map(|path| path.join(directory).join(&name[..16])))
    }

    fn is_recent(&self) -> bool {
        let time = (self.0.as_ref()).and_then(|path| path.metadata().ok()?.modified().ok());
        time.is_some_and(|time| time.elapsed().is_ok_and(|age| age < MARKER_LIFETIME))
    }

    fn save(&self, is_true: bool) {
        let Some(path) = &self.0 else { return };
        if !is_true {
            fs::remove_file(path).ok();
        } else if (path.parent()).is_some_and(|parent| fs::create_dir_all(parent).is_ok()) {
            fs::write(path, "\n").ok();
        }
    }
}

enum Answer {
    Status(Status),
    /// A node refuses an unknown token only after a read of the token shard, so its restore is running.
    TokenRefusal {
        restore_id: u64,
    },
    None,
}

struct PendingCheck {
    cluster: UnapprovedCluster,
    restore_id: u64,
    /// The servers whose answers the approval waits for.
    awaited_servers: Vec<String>,
    answers: Receiver<(String, Answer)>,
}

impl PendingCheck {
    fn poll_result(&mut self) -> Option<Result<(), SyncError>> {
        for (server, answer) in self.answers.try_iter() {
            self.awaited_servers.retain(|other| *other != server);
            let is_conflict = |status: &Status| {
                status.cluster_id == self.cluster.identity.id
                    && is_other_restore(status.restore_id, self.restore_id)
                    && match self.cluster.store_timeline.is_none() {
                        true => {
                            is_superseded(self.restore_id, status.restore_id)
                                || status.has_majority()
                        }
                        // It never returns to an earlier restore.
                        false => {
                            !is_superseded(status.restore_id, self.restore_id)
                                && status.has_majority()
                        }
                    }
            };
            let conflicting_id = match answer {
                Answer::Status(status) => is_conflict(&status).then_some(status.restore_id),
                Answer::TokenRefusal { restore_id } => {
                    is_superseded(self.restore_id, restore_id).then_some(restore_id)
                }
                Answer::None => None,
            };
            if let Some(restore_id) = conflicting_id {
                let mut addresses = [self.cluster.address.clone(), server];
                if is_superseded(restore_id, self.restore_id) {
                    addresses.reverse();
                }
                let [earlier_address, later_address] = addresses;
                return Some(Err(SyncError::Invalid(Cause::ConflictingRestores {
                    earlier_address,
                    later_address,
                })));
            }
        }
        self.awaited_servers.is_empty().then_some(Ok(()))
    }
}

pub(super) struct ClusterCheck {
    config: ServerConfig,
    waker: Arc<Waker>,
    pending: Option<PendingCheck>,
    /// Whether every configured server has been a member of one cluster, so that there is nobody to ask.
    pub has_only_members: bool,
}

impl ClusterCheck {
    pub fn new(config: ServerConfig, waker: Arc<Waker>) -> Self {
        Self {
            has_only_members: Marker::new(MEMBERS_DIRECTORY, &config.servers.join(",")).is_recent(),
            config,
            waker,
            pending: None,
        }
    }

    /// Starts or continues the check of `cluster`. The waker is called when there may be a result.
    pub fn poll_result(&mut self, cluster: UnapprovedCluster) -> Option<Result<(), SyncError>> {
        // The session itself decides whether a store moves to another restore.
        if (cluster.store_timeline)
            .is_some_and(|timeline| is_other_restore(cluster.identity.timeline, timeline))
        {
            return Some(Ok(()));
        }
        let is_same_cluster = |check: &mut PendingCheck| check.cluster.identity == cluster.identity;
        let mut check = match self.pending.take_if(is_same_cluster) {
            Some(check) => check,
            None => match self.start_check(cluster) {
                Ok(check) => check,
                Err(error) => return Some(Err(error)),
            },
        };
        let result = check.poll_result();
        self.pending = result.is_none().then_some(check);
        result
    }

    fn start_check(&mut self, cluster: UnapprovedCluster) -> Result<PendingCheck, SyncError> {
        let members = cluster.members.as_ref();
        let own_status = members.and_then(|json| serde_json::from_slice::<Status>(json).ok());
        let is_member = |server: &String| {
            *server == cluster.address
                || (own_status.as_ref()).is_some_and(|status| status.has_member(server))
        };
        self.has_only_members = self.config.servers.iter().all(is_member);
        Marker::new(MEMBERS_DIRECTORY, &self.config.servers.join(",")).save(self.has_only_members);
        let ((sender, answers), mut awaited_servers) = (channel(), Vec::new());
        for server in (self.config.servers.iter()).filter(|server| !is_member(server)) {
            let marker = Marker::new(SILENCE_DIRECTORY, server);
            let was_silent = marker.is_recent();
            awaited_servers.extend((!was_silent).then(|| server.clone()));
            let (config, server) = (self.config.clone(), server.clone());
            let (sender, waker) = (sender.clone(), self.waker.clone());
            let send_answer = move || {
                let result =
                    create_client(config, &server, STATUS_TIMEOUT).and_then(|mut client| {
                        client.disable_reconnection();
                        match (fetch_status(&mut client), client.get_refusing_restore_id()) {
                            (Err(SyncError::Unauthorized(_)), Some(restore_id)) => {
                                Ok(Answer::TokenRefusal { restore_id })
                            }
                            (result, _) => result.map(Answer::Status),
                        }
                    });
                // A server that refuses the connection causes no delay.
                let is_silent = matches!(&result, Err(SyncError::Unavailable(cause))
                    if !matches!(cause, Cause::Connection { .. }));
                marker.save(is_silent);
                sender.send((server, result.unwrap_or(Answer::None))).ok();
                waker.wake().ok();
            };
            (Builder::new().name("cdg-status".into()).spawn(send_answer)).map_err(|error| {
                SyncError::Unavailable(Cause::from_setup_error("start a thread", error))
            })?;
        }
        Ok(PendingCheck {
            restore_id: own_status.map_or(cluster.identity.timeline, |status| status.restore_id),
            cluster,
            awaited_servers,
            answers,
        })
    }
}
