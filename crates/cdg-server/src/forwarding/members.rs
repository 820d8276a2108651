//! The members that a site node knows. It reads their status with the tokens of its clients.
//!
//! A restore drill has the cluster's ID, certificates and tokens, and may run at the address of a former
//! member. So a node of another restore is used only while the known cluster cannot serve.

use std::sync::Arc;
use std::time::Duration;

use cdg_replication::MemberState;
use cdg_wire::timeline::is_superseded;
use cdg_wire::{Refusal, Response, ServerFrame};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Deserialize;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::exchange::{create_admin_frame, create_route_refusal, exchange_frames};
use super::payloads::PayloadReceiver;
use super::{ClientHello, Hop, Lane, Links};
use crate::admin::AdminRequest;
use crate::refusal::create_retry_refusal;

/// The members are listed again this often, and whenever a link closes.
const MAX_REFRESH_INTERVAL: Duration = Duration::from_secs(60);
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(200);
/// How long the known cluster has to answer, before a node of another restore replaces it.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(5);

/// The part of [`cdg_node::ClusterStatus`] that a site node needs.
#[derive(Deserialize)]
struct Status {
    restore_id: u64,
    membership_index: u64,
    nodes: Vec<Member>,
}

#[derive(Deserialize)]
struct Member {
    address: Arc<str>,
    state: MemberState,
    is_reachable: bool,
}

impl Status {
    fn list_members(&self) -> impl Iterator<Item = &Member> {
        (self.nodes.iter()).filter(|member| member.state != MemberState::NoReplicas)
    }

    fn has_member(&self, address: &str) -> bool {
        self.list_members()
            .any(|member| *member.address == *address)
    }

    /// A node that a restore has left behind reaches no majority.
    fn has_majority(&self) -> bool {
        let reachable = self.list_members().filter(|member| member.is_reachable);
        2 * reachable.count() > self.list_members().count()
    }
}

/// A link, and the restore of its node.
type VerifiedLink = Arc<tokio::sync::Mutex<Option<(Arc<PayloadReceiver>, u64)>>>;

pub(super) struct Members {
    pub links: Arc<Links>,
    /// The first one answered last, and receives the requests.
    pub addresses: Mutex<Vec<Arc<str>>>,
    /// The token that a member accepted last.
    pub token: watch::Sender<Option<Arc<str>>>,
    /// The newest status of the site's cluster.
    status: Mutex<Option<Status>>,
    /// The link on which the node at each address has shown that it belongs to that cluster.
    verified_links: Mutex<FxHashMap<Arc<str>, VerifiedLink>>,
}

impl Members {
    pub fn new(links: Arc<Links>, addresses: Vec<Arc<str>>) -> Self {
        Self {
            links,
            addresses: addresses.into(),
            token: watch::Sender::default(),
            status: Mutex::default(),
            verified_links: Mutex::default(),
        }
    }

    pub fn add_address(&self, address: &Arc<str>) {
        let mut addresses = self.addresses.lock();
        if !addresses.contains(address) {
            addresses.push(address.clone());
        }
    }

    /// Fails unless the node at `address` belongs to the site's cluster. It asks once for each link.
    pub async fn verify_member(
        &self,
        address: &Arc<str>,
        token: &str,
    ) -> Result<Arc<PayloadReceiver>, Refusal> {
        let verified = self
            .verified_links
            .lock()
            .entry(address.clone())
            .or_default()
            .clone();
        let mut verified = verified.lock().await;
        if let Some((link, restore_id)) = &*verified
            && !link.is_closed()
            && Some(*restore_id) == self.get_restore_id()
        {
            return Ok(link.clone());
        }
        let (status, link) = self.read_status(address, token).await?;
        // A real restore can replace only the nodes that have served the known cluster.
        let is_foreign = self.status.lock().as_ref().is_some_and(|known| {
            known.restore_id != status.restore_id
                && !known.has_member(address)
                && verified
                    .as_ref()
                    .is_none_or(|(_, id)| *id != known.restore_id)
        });
        if is_foreign || self.has_running_predecessor(status.restore_id, token).await {
            return Err(create_retry_refusal(format!(
                "the node at {address} belongs to another restore of the cluster"
            )));
        }
        *verified = Some((link.clone(), status.restore_id));
        self.update_status(status);
        Ok(link)
    }

    fn get_restore_id(&self) -> Option<u64> {
        self.status.lock().as_ref().map(|status| status.restore_id)
    }

    async fn read_status(
        &self,
        address: &Arc<str>,
        token: &str,
    ) -> Result<(Status, Arc<PayloadReceiver>), Refusal> {
        let mut stream = self
            .links
            .open_connection(
                address,
                Lane::Sessions,
                Hop::Final,
                &ClientHello::new(token),
            )
            .await?;
        let status =
            match exchange_frames(&mut stream, &create_admin_frame(&AdminRequest::GetStatus)).await
            {
                Some(
                    ServerFrame::Refused(refusal)
                    | ServerFrame::Response {
                        result: Err(refusal),
                        ..
                    },
                ) => return Err(refusal),
                Some(ServerFrame::Response {
                    result: Ok(Response::Admin(payload)),
                    ..
                }) => serde_json::from_slice(&payload).ok(),
                _ => None,
            };
        Ok((
            status.ok_or_else(|| create_route_refusal(address))?,
            stream.payloads,
        ))
    }

    /// Returns whether the known cluster has another restore than `restore_id`, and is running. Before
    /// any is known, each earlier restore counts.
    async fn has_running_predecessor(&self, restore_id: u64, token: &str) -> bool {
        let known_id = self.get_restore_id();
        if restore_id == known_id.unwrap_or(0) {
            return false;
        }
        let is_predecessor = |other_id| match known_id {
            Some(known_id) => other_id == known_id,
            None => is_superseded(other_id, restore_id),
        };
        let addresses = self.addresses.lock().clone();
        let mut answers = FuturesUnordered::new();
        for address in &addresses {
            answers.push(timeout(
                COMPARISON_TIMEOUT,
                self.read_status(address, token),
            ));
        }
        while let Some(answer) = answers.next().await {
            if let Ok(Ok((other, _))) = answer
                && is_predecessor(other.restore_id)
                && other.has_majority()
            {
                return true;
            }
        }
        false
    }

    /// Keeps `status` unless it is outdated, and forgets the addresses of the members that it lacks.
    fn update_status(&self, status: Status) {
        let mut known = self.status.lock();
        if let Some(known) = known
            .as_ref()
            .filter(|known| known.restore_id == status.restore_id)
        {
            if status.membership_index <= known.membership_index {
                return;
            }
            let mut addresses = self.addresses.lock();
            addresses.retain(|address| status.has_member(address) || !known.has_member(address));
            if addresses.is_empty() {
                addresses.extend(status.list_members().map(|member| member.address.clone()));
            }
        }
        *known = Some(status);
    }

    /// Keeps a link to each member, so that the site node follows their replacement even without clients.
    pub async fn track_membership(self: Arc<Self>) {
        let mut tokens = self.token.subscribe();
        while let Ok(Some(token)) = tokens
            .wait_for(Option::is_some)
            .map(|token| token.map(|token| token.clone()))
            .await
        {
            timeout(MAX_REFRESH_INTERVAL, self.watch_members(&token))
                .await
                .ok();
            sleep(MIN_REFRESH_INTERVAL).await;
        }
    }

    /// Reads the status of every member, and returns when the link to one of them closes.
    async fn watch_members(&self, token: &str) {
        let (mut refreshes, mut closures) = (FuturesUnordered::new(), FuturesUnordered::new());
        let mut asked_addresses = FxHashSet::default();
        loop {
            let mut addresses = self.addresses.lock().clone();
            if let Some(status) = &*self.status.lock() {
                addresses.extend(status.list_members().map(|member| member.address.clone()));
            }
            addresses.retain(|address| asked_addresses.insert(address.clone()));
            for address in addresses {
                refreshes.push(self.refresh_member(address, token));
            }
            tokio::select! {
                Some(link) = refreshes.next() => closures.extend(link.ok().map(PayloadReceiver::wait_until_closed)),
                Some(()) = closures.next() => return,
                else => std::future::pending().await,
            }
        }
    }

    async fn refresh_member(
        &self,
        address: Arc<str>,
        token: &str,
    ) -> Result<Arc<PayloadReceiver>, Refusal> {
        let link = self.verify_member(&address, token).await?;
        self.add_address(&address);
        let (status, answering_link) = self.read_status(&address, token).await?;
        if Arc::ptr_eq(&link, &answering_link) {
            self.update_status(status);
        }
        Ok(link)
    }
}
