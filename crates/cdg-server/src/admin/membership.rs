//! Reads and changes the membership on its leader. No answer, not even a refusal of an invalid
//! change, comes from a member list that a quorum has not confirmed.

use std::task::Poll;
use std::time::Duration;

use cdg_node::{ClusterStatus, MembershipChange, Node};
use cdg_replication::MembershipError;
use cdg_wire::Refusal;

use crate::inbox::Inbox;
use crate::refusal::create_retry_refusal;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The client repeats the request afterwards.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) async fn read_membership(inbox: &Inbox) -> Result<ClusterStatus, Refusal> {
    poll_on_leader(inbox, |node| Ok(Poll::Ready(node.get_status()))).await
}

/// Returns `None` if the membership does not have `expected_index`, perhaps because of `change` itself.
pub(super) async fn change_membership(
    inbox: &Inbox,
    change: MembershipChange,
    expected_index: u64,
) -> Result<Option<ClusterStatus>, Refusal> {
    poll_on_leader(inbox, move |node| {
        if node.get_status().membership_index != expected_index {
            return Ok(Poll::Ready(None));
        }
        match node.get_replication().change_membership(change.clone()) {
            Ok(true) => Ok(Poll::Ready(Some(node.get_status()))),
            Ok(false) => Ok(Poll::Pending),
            Err(MembershipError::NotLeader) => Err(create_quorum_refusal()),
            Err(error) => Err(Refusal::Invalid(error.to_string())),
        }
    })
    .await
}

pub(super) async fn finish_upgrade(inbox: &Inbox) -> Result<ClusterStatus, Refusal> {
    poll_on_leader(inbox, |node| {
        let result = node.get_replication().finish_upgrade();
        result.map_err(|error| Refusal::Invalid(error.to_string()))?;
        Ok(match node.get_durable_version() == node.get_version() {
            true => Poll::Ready(node.get_status()),
            false => Poll::Pending,
        })
    })
    .await
}

/// Calls `poll` repeatedly, once a quorum has confirmed that this node leads the membership group.
async fn poll_on_leader<T: Send + 'static>(
    inbox: &Inbox,
    poll: impl Fn(&mut Node) -> Result<Poll<T>, Refusal> + Clone + Send + 'static,
) -> Result<T, Refusal> {
    let attempt = async move {
        let read_id = inbox.call_node(begin_read).await??;
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let poll = poll.clone();
            let poll_if_confirmed = move |node: &mut Node| match node
                .get_replication()
                .is_membership_read_confirmed(read_id)
            {
                true => poll(node),
                false => Ok(Poll::Pending),
            };
            if let Poll::Ready(result) = inbox.call_node(poll_if_confirmed).await?? {
                return Ok(result);
            }
        }
    };
    let result = tokio::time::timeout(ATTEMPT_TIMEOUT, attempt).await;
    result.unwrap_or_else(|_| Err(create_quorum_refusal()))
}

fn begin_read(node: &mut Node) -> Result<u64, Refusal> {
    let result = node.get_replication().begin_membership_read();
    result.map_err(
        |error| match error.leader.and_then(|leader| node.get_address(leader)) {
            Some(address) => Refusal::Redirect {
                address: address.to_owned(),
            },
            None => create_quorum_refusal(),
        },
    )
}

fn create_quorum_refusal() -> Refusal {
    create_retry_refusal("the membership group has no reachable leader")
}
