//! Answers the requests of the module [`crate::inventory`].

use cdg_wire::{AccessRole, Refusal, ShardId};

use super::Host;
use super::requests::RequestAction;
use crate::ConnectionId;
use crate::catalog::create_project_reader;
use crate::inventory::{InventoryRequest, encode_answer, sum_blobs, sum_threads};
use crate::jobs::{Job, JobClass, get_request_queue};
use crate::retention::{list_expiring_threads, read_policies};

impl Host {
    /// Starts a request whose read index is confirmed.
    pub(super) fn start_inventory_request(
        &mut self,
        connection: ConnectionId,
        shard: ShardId,
        id: u64,
        payload: &[u8],
    ) -> Result<(), Refusal> {
        let context = &mut self.context;
        let identity = context.connections[&connection].identity.clone();
        let request = match InventoryRequest::decode(payload, &identity)? {
            InventoryRequest::ChangePolicy(change) => {
                if !(self.sweeper).change_policy(context, shard, (connection, id), change)? {
                    context.answer_request(connection, id, Ok(encode_answer(false)));
                }
                return Ok(());
            }
            request => request,
        };
        let (timeline, unix_ms) = (context.get_cluster()?.timeline, context.get_unix_ms());
        let current = match &request {
            InventoryRequest::ListExpiring { project, .. } => {
                self.sweeper.find_policy(shard, project, context.now_ms)
            }
            _ => None,
        };
        let job = Job::new(
            shard,
            get_request_queue(connection),
            JobClass::Decode,
            move |reader| {
                let get_scope = |project: Option<String>| match project {
                    Some(project) => create_project_reader(&project),
                    None => (*identity).clone(),
                };
                Ok(RequestAction::Respond(match request {
                    InventoryRequest::SumThreads { project, after } => {
                        encode_answer(sum_threads(reader, shard, &get_scope(project), after)?)
                    }
                    InventoryRequest::SumBlobs { project, after } => {
                        encode_answer(sum_blobs(reader, shard, &get_scope(project), &after)?)
                    }
                    InventoryRequest::ListPolicies => {
                        let mut policies = read_policies(reader, shard)?;
                        policies.retain(|project, _| identity.has_role(project, AccessRole::Read));
                        encode_answer((timeline, policies))
                    }
                    InventoryRequest::ListExpiring {
                        project,
                        change,
                        within_ms,
                        after,
                    } => {
                        let stored = read_policies(reader, shard)?.remove(&project);
                        let policy = match change {
                            Some(mut change) => {
                                change.expected_revision =
                                    stored.map_or(0, |policy| policy.revision);
                                Some(change.create_policy(&identity.user, timeline, unix_ms))
                            }
                            None => stored.map(|stored| {
                                (current.filter(|current| current.revision == stored.revision))
                                    .unwrap_or(stored)
                            }),
                        };
                        let policy = (policy.filter(|policy| policy.get_active_period(timeline).is_some()))
                        .ok_or_else(|| {
                            Refusal::Invalid(format!("retention of project {project:?} is off or suspended in shard {shard}"))
                        })?;
                        encode_answer(list_expiring_threads(
                            reader,
                            shard,
                            (&project, &policy),
                            within_ms,
                            &after,
                        )?)
                    }
                    InventoryRequest::ChangePolicy(_) => unreachable!("a change needs no job"),
                }))
            },
        );
        self.push_request_job(connection, id, job);
        Ok(())
    }
}
