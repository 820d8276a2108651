//! Tells a restore that has replaced the store's cluster from a drill beside it.
//!
//! A drill has the cluster's ID, certificates and tokens, and may run at a listed address, such as that of
//! a former member. So a store moves to a new restore only if no configured server still runs its own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::channel;
use std::thread::{Builder, JoinHandle};

use cdg_wire::timeline::is_other_restore;
use parking_lot::Mutex;

use super::ServerConfig;
use super::status::{STATUS_TIMEOUT, create_client, fetch_status};

/// The last accepted timeline of each server list, so that a process checks once for all its stores.
static ACCEPTED_TIMELINES: Mutex<BTreeMap<Vec<String>, u64>> = Mutex::new(BTreeMap::new());

pub(super) struct RestoreCheck {
    config: ServerConfig,
    task: Option<JoinHandle<()>>,
}

impl RestoreCheck {
    pub fn new(config: ServerConfig) -> Self {
        Self { config, task: None }
    }

    /// Returns 0 until a restore is accepted, and `None` if there is no other server to ask.
    pub fn get_accepted_timeline(&self) -> Option<u64> {
        let servers = &self.config.servers;
        (servers.len() > 1).then(|| ACCEPTED_TIMELINES.lock().get(servers).copied().unwrap_or(0))
    }

    /// Checks `timeline` in the background, unless a check is pending. The next refusal repeats it.
    pub fn start_check(&mut self, timeline: u64, known_timeline: u64) {
        if self.task.as_ref().is_none_or(JoinHandle::is_finished)
            && self.get_accepted_timeline() != Some(timeline)
        {
            let config = self.config.clone();
            let task = Builder::new().name("cdg-status".into()).spawn(move || {
                if is_cluster_stopped(&config, known_timeline) {
                    ACCEPTED_TIMELINES.lock().insert(config.servers, timeline);
                }
            });
            self.task = task.ok();
        }
    }
}

/// Returns whether no configured server answers for a majority of the restore of `timeline`.
fn is_cluster_stopped(config: &ServerConfig, timeline: u64) -> bool {
    let (sender, answers) = channel();
    let mut pending_servers = BTreeSet::from_iter(config.servers.iter().cloned());
    for server in pending_servers.clone() {
        let (config, sender) = (config.clone(), sender.clone());
        let send_answer = move || {
            let status = create_client(config, &server, STATUS_TIMEOUT)
                .and_then(|mut client| fetch_status(&mut client))
                .ok();
            sender.send((server, status)).ok()
        };
        if Builder::new().spawn(send_answer).is_err() {
            return false;
        }
    }
    drop(sender);
    while !pending_servers.is_empty()
        && let Ok((server, status)) = answers.recv()
    {
        pending_servers.remove(&server);
        match status {
            // The members of another restore need not answer, so a stopped one causes no delay.
            Some(status) if is_other_restore(status.restore_id, timeline) => {
                pending_servers.retain(|server| !status.has_member(server));
            }
            Some(status) if status.has_majority() => return false,
            _ => {}
        }
    }
    true
}
