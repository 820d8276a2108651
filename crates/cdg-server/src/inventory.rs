//! The blocking client for usage and retention. It asks every shard, and fails if one is unavailable.

use std::collections::BTreeMap;
use std::time::Duration;

use cdg_client::sync::{RequestClient, ServerConfig};
pub use cdg_host::inventory::{
    BlobUsage, ExpiringThread, RetentionPolicy, ThreadUsage, check_project_name,
};
use cdg_host::inventory::{InventoryRequest, Owner, Page, PolicyChange, decode_answer};
use cdg_node::ShardId;
use cdg_sync::SyncError;
use cdg_wire::Version;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::admin::AdminClient;
use crate::tokens::get_unix_time;

pub struct InventoryClient {
    requests: RequestClient,
    shard_count: ShardId,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PolicyState {
    Active,
    /// The cluster was restored after it was set.
    Suspended,
    /// Not all shards have it, because a command was interrupted.
    Partial,
}

#[derive(Serialize)]
pub struct PolicySummary {
    pub project: String,
    pub period_ms: u64,
    pub state: PolicyState,
    pub user: String,
    pub changed_ms: u64,
    /// The least saved clock of a shard.
    pub running_ms: u64,
    /// Whether every shard has ended its first sweep.
    pub has_swept: bool,
}

/// A shard's timeline and policies.
type ShardPolicies = (u64, BTreeMap<String, RetentionPolicy>);

fn create_change(project: &str, period_ms: Option<u64>) -> PolicyChange {
    PolicyChange {
        project: project.to_owned(),
        period_ms,
        expected_revision: 0,
        unix_ms: get_unix_time().as_millis() as u64,
    }
}

impl InventoryClient {
    pub fn connect(config: ServerConfig, timeout: Duration) -> Result<Self, SyncError> {
        let status = AdminClient::new(config.clone(), timeout)?.get_status()?;
        // A node of an earlier release would close the connection without a reason.
        (status.version.require(Version::V4, "this command"))
            .map_err(|refusal| SyncError::Invalid(refusal.to_string().into()))?;
        if status.shards.is_empty() {
            return Err(SyncError::Unavailable(
                "the node does not know the shards yet".into(),
            ));
        }
        Ok(Self {
            requests: RequestClient::new(config, timeout)?,
            shard_count: status.shards.len() as ShardId,
        })
    }

    fn send_requests<T: DeserializeOwned>(
        &mut self,
        requests: impl Iterator<Item = (ShardId, InventoryRequest)>,
    ) -> Result<Vec<T>, SyncError> {
        let requests = Vec::from_iter(requests.map(|(shard, request)| request.to_request(shard)));
        let answers = Option::from_iter(
            self.requests
                .send_requests(&requests)?
                .iter()
                .map(decode_answer),
        );
        answers.ok_or_else(|| SyncError::from_protocol_violation("expected an inventory answer"))
    }

    fn visit_pages<T: DeserializeOwned, C: DeserializeOwned + Default + Clone>(
        &mut self,
        create_request: impl Fn(C) -> InventoryRequest,
        mut visit: impl FnMut(T),
    ) -> Result<(), SyncError> {
        let mut cursors = Vec::from_iter((0..self.shard_count).map(|shard| (shard, C::default())));
        while !cursors.is_empty() {
            let requests =
                (cursors.iter().cloned()).map(|(shard, after)| (shard, create_request(after)));
            let pages: Vec<Page<T, C>> = self.send_requests(requests)?;
            for ((shard, _), page) in std::mem::take(&mut cursors).into_iter().zip(pages) {
                page.items.into_iter().for_each(&mut visit);
                cursors.extend(page.next.map(|next| (shard, next)));
            }
        }
        Ok(())
    }

    /// Sums the readable threads of `project`, or of all, by project and creator.
    pub fn sum_threads(
        &mut self,
        project: Option<&str>,
    ) -> Result<BTreeMap<Owner, ThreadUsage>, SyncError> {
        let mut sums = BTreeMap::<_, ThreadUsage>::new();
        self.visit_pages(
            |after| InventoryRequest::SumThreads {
                project: project.map(str::to_owned),
                after,
            },
            |(key, usage): (Owner, ThreadUsage)| sums.entry(key).or_default().add_usage(&usage),
        )?;
        Ok(sums)
    }

    /// Sums the readable blobs of `project`, or of all, by project.
    pub fn sum_blobs(
        &mut self,
        project: Option<&str>,
    ) -> Result<BTreeMap<String, BlobUsage>, SyncError> {
        let mut sums = BTreeMap::<_, BlobUsage>::new();
        self.visit_pages(
            |after| InventoryRequest::SumBlobs {
                project: project.map(str::to_owned),
                after,
            },
            |(project, usage): (String, BlobUsage)| {
                let sum = sums.entry(project).or_default();
                sum.blob_count += usage.blob_count;
                sum.blob_byte_count += usage.blob_byte_count;
            },
        )?;
        Ok(sums)
    }

    fn read_policies(&mut self, shards: &[ShardId]) -> Result<Vec<ShardPolicies>, SyncError> {
        self.send_requests(
            shards
                .iter()
                .map(|&shard| (shard, InventoryRequest::ListPolicies)),
        )
    }

    /// Lists the policies that are on, by project. A project has several after an interrupted change.
    pub fn list_policies(&mut self) -> Result<Vec<PolicySummary>, SyncError> {
        let mut groups = BTreeMap::<_, Vec<RetentionPolicy>>::new();
        for (timeline, policies) in self.read_policies(&Vec::from_iter(0..self.shard_count))? {
            for (project, policy) in policies {
                if let Some(period_ms) = policy.period_ms {
                    let is_active = policy.get_active_period(timeline).is_some();
                    groups
                        .entry((project, period_ms, is_active))
                        .or_default()
                        .push(policy);
                }
            }
        }
        let summarize = |((project, period_ms, is_active), policies): (_, Vec<RetentionPolicy>)| {
            PolicySummary {
                project,
                period_ms,
                state: match (is_active, policies.len() == self.shard_count as usize) {
                    (false, _) => PolicyState::Suspended,
                    (true, false) => PolicyState::Partial,
                    (true, true) => PolicyState::Active,
                },
                user: policies[0].user.clone(),
                changed_ms: policies[0].changed_ms,
                running_ms: policies
                    .iter()
                    .map(|policy| policy.clock_ms)
                    .min()
                    .unwrap_or_default(),
                has_swept: policies.iter().all(|policy| policy.swept_ms.is_some()),
            }
        };
        Ok(groups.into_iter().map(summarize).collect())
    }

    /// Sets the period of `project` in every shard, or turns its retention off.
    pub fn change_policy(
        &mut self,
        project: &str,
        period_ms: Option<u64>,
    ) -> Result<(), SyncError> {
        let change = create_change(project, period_ms);
        let get_revision = |(_, policies): &ShardPolicies| {
            policies.get(project).map_or(0, |policy| policy.revision)
        };
        // The shards normally have one revision. Reading all of them first would keep the change from
        // every shard while one is unavailable.
        let first =
            (self.read_policies(&[0])).or_else(|_| self.read_policies(&[self.shard_count - 1]))?;
        let mut pending =
            Vec::from_iter((0..self.shard_count).map(|shard| (shard, get_revision(&first[0]))));
        while !pending.is_empty() {
            let requests = pending.iter().map(|&(shard, expected_revision)| {
                (
                    shard,
                    InventoryRequest::ChangePolicy(PolicyChange {
                        expected_revision,
                        ..change.clone()
                    }),
                )
            });
            let results: Vec<bool> = self.send_requests(requests)?;
            let shards = pending
                .iter()
                .zip(results)
                .filter(|(_, is_committed)| !is_committed);
            let shards = Vec::from_iter(shards.map(|((shard, _), _)| *shard));
            let policies = self.read_policies(&shards)?;
            pending = shards
                .into_iter()
                .zip(policies.iter().map(get_revision))
                .collect();
        }
        Ok(())
    }

    /// Lists, by name, the threads that expire first or within `within_ms`: under a new policy of `period_ms`, or
    /// else under the stored one.
    pub fn list_expiring_threads(
        &mut self,
        project: &str,
        period_ms: Option<u64>,
        within_ms: u64,
    ) -> Result<Vec<ExpiringThread>, SyncError> {
        let (change, mut threads) = (
            period_ms.map(|_| create_change(project, period_ms)),
            Vec::new(),
        );
        self.visit_pages(
            |after| InventoryRequest::ListExpiring {
                project: project.to_owned(),
                change: change.clone(),
                within_ms,
                after,
            },
            |thread: ExpiringThread| threads.push(thread),
        )?;
        threads.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        Ok(threads)
    }
}
