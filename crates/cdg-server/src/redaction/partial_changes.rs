//! Completes the change of a fingerprint that a command has written to only some shards.
//!
//! A shard withholds a blob with a fingerprinted text until the scan of a thread erases it. That thread's
//! shard may lack the fingerprint. So a sweep that waits for a blob recovers the text from it, and gives
//! all shards the state of the latest change. Each write expects the revision that was read, so it never
//! undoes a concurrent command.

use std::collections::{BTreeMap, HashMap};
use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cdg_client::sync::RequestClient;
use cdg_host::FingerprintState;
use cdg_wire::{Request, ShardId};
use parking_lot::Mutex;

use super::scanner::get_unix_ms;
use crate::admin::{AdminClient, RemoteShard};
use crate::config::Config;
use crate::secret::USER_TOKEN_INFIX;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// Two readings this far apart must agree, which they do not beside a running command.
const READING_INTERVAL: Duration = Duration::from_secs(3);
/// A sweep that still waits afterwards starts the repair again.
const MAX_ATTEMPT_COUNT: usize = 10;
/// A text whose shards agree is not checked again for this long.
const COOLDOWN: Duration = Duration::from_secs(30);
const MAX_RUNNING_COUNT: usize = 8;

/// The end of each recent repair, or `None` while it runs, by the hash of its project and text.
#[derive(Clone, Default)]
pub(super) struct Repairs(Arc<Mutex<HashMap<blake3::Hash, Option<Instant>>>>);

impl Repairs {
    /// `texts` have active fingerprints in some shard, each by the given user.
    pub fn start_repairs(&self, config: &Config, project: &str, texts: BTreeMap<String, Arc<str>>) {
        let mut repairs = self.0.lock();
        repairs.retain(|_, end_time| end_time.is_none_or(|time| time.elapsed() < COOLDOWN));
        for (text, user) in texts {
            let key = blake3::hash(format!("{project}\0{text}").as_bytes());
            let running_count = repairs.values().filter(|time| time.is_none()).count();
            if repairs.contains_key(&key) || running_count >= MAX_RUNNING_COUNT {
                continue;
            }
            let (shared, config, project) = (self.clone(), config.clone(), project.to_owned());
            let run_repair = move || {
                for _ in 0..MAX_ATTEMPT_COUNT {
                    match complete_change(&config, &project, &text, &user) {
                        Ok(true) => break,
                        Ok(false) => {}
                        Err(error) => {
                            tracing::warn!(project, %error, "cannot compare the shards' fingerprints");
                            std::thread::sleep(READING_INTERVAL);
                        }
                    }
                }
                shared.0.lock().insert(key, Some(Instant::now()));
            };
            // The runtime would wait for one of its own blocking threads when the node stops.
            if std::thread::Builder::new().spawn(run_repair).is_ok() {
                repairs.insert(key, None);
            }
        }
    }
}

/// Returns whether the latest change has set the fingerprint, and the shards that lack that change,
/// with their revisions. A removal is the latest if no active fingerprint has had more writes.
fn plan_change(states: &[FingerprintState]) -> (bool, Vec<(ShardId, u64)>) {
    let written = states
        .iter()
        .filter(|state| state.is_active || state.is_removed);
    let latest = written.max_by_key(|state| (state.revision, state.is_removed));
    let is_active = latest.is_some_and(|state| state.is_active);
    let outdated = (0..)
        .zip(states)
        .filter(|(_, state)| state.is_active != is_active);
    (
        is_active,
        outdated
            .map(|(shard, state)| (shard, state.revision))
            .collect(),
    )
}

/// Returns `true` if all shards already agree.
fn complete_change(
    config: &Config,
    project: &str,
    text: &str,
    user: &str,
) -> Result<bool, Box<dyn Error>> {
    let (mut client_config, cluster) = (config.create_client_config()?, config.get_cluster_id().0);
    let mut reader = RemoteShard(AdminClient::new(client_config.clone(), REQUEST_TIMEOUT)?);
    let mut read_states = || {
        (0..config.shard_count)
            .map(|shard| {
                FingerprintState::read(&mut reader, shard, (project, text), &cluster, get_unix_ms())
            })
            .collect::<Result<Vec<_>, _>>()
    };
    let states = read_states()?;
    let (is_active, shards) = plan_change(&states);
    if shards.is_empty() {
        return Ok(true);
    }
    std::thread::sleep(READING_INTERVAL);
    if read_states()? == states {
        tracing::info!(
            project,
            user,
            is_active,
            shard_count = shards.len(),
            "completing an interrupted change of a fingerprint"
        );
        let requests = shards
            .into_iter()
            .map(|(shard, revision)| Request::SetFingerprint {
                shard,
                project: project.to_owned(),
                thread: None,
                text: text.to_owned(),
                is_active,
                expected_revision: Some(revision),
            });
        client_config.token += &format!("{USER_TOKEN_INFIX}{}", hex::encode(user));
        RequestClient::new(client_config, REQUEST_TIMEOUT)?
            .send_requests(&Vec::from_iter(requests))?;
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_change_reaches_the_other_shards() {
        let create_state = |revision, is_active, is_removed| FingerprintState {
            revision,
            is_active,
            is_removed,
        };
        let active = |revision| create_state(revision, true, false);
        let removed = |revision| create_state(revision, false, true);
        let absent = |revision| create_state(revision, false, false);
        for (states, expected) in [
            ([active(1), active(2), active(1)], (true, vec![])),
            (
                [active(1), absent(0), absent(4)],
                (true, vec![(1, 0), (2, 4)]),
            ),
            ([active(3), removed(2), active(3)], (true, vec![(1, 2)])),
            ([active(1), removed(2), absent(0)], (false, vec![(0, 1)])),
            ([active(1), removed(1), absent(0)], (false, vec![(0, 1)])),
            ([absent(1), absent(1), absent(0)], (false, vec![])),
        ] {
            assert_eq!(plan_change(&states), expected, "{states:?}");
        }
    }
}
