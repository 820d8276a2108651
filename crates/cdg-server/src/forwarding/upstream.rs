//! The cluster as a site node sees it. That node has no secret and no routes, so it asks members
//! with its clients' tokens.

use std::sync::Arc;
use std::time::{Duration, Instant};

use cdg_wire::{
    BlobResult, ClientFrame, Refusal, Request, Response, ServerFrame, ThreadName, get_thread_shard,
};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::timeout;

use super::exchange::{create_admin_frame, create_route_refusal, exchange_frames};
use super::members::Members;
use super::{ClientHello, Hop, Lane, LinkConnection, Links, RequestForwarder};
use crate::TokenHash;
use crate::admin::AdminRequest;
use crate::client::Outbox;
use crate::refusal::create_retry_refusal;
use crate::tokens::CACHE_LIFETIME;

/// The next member is asked if none has answered after this long.
const ATTEMPT_DELAY: Duration = Duration::from_millis(500);
/// A member that has named the host relays to it if the host has not answered after this long.
const RELAY_DELAY: Duration = Duration::from_secs(2);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(15);
/// A longer wait for an answer is attributed to the transfers on the link.
const MIN_REPORTED_WAIT: Duration = Duration::from_secs(5);
const MAX_REDIRECT_COUNT: usize = 3;

pub(crate) struct Upstream {
    shard_count: u32,
    members: Arc<Members>,
    /// The last known host of each shard.
    hosts: Mutex<FxHashMap<u32, Arc<str>>>,
    /// When a member last accepted each token. Members verify it again for all that is forwarded.
    accepted_tokens: Mutex<FxHashMap<TokenHash, Instant>>,
}

impl Upstream {
    pub fn new(links: Arc<Links>, shard_count: u32, members: Vec<Arc<str>>) -> Self {
        Self {
            shard_count,
            members: Members::new(links, members).into(),
            hosts: Mutex::default(),
            accepted_tokens: Mutex::default(),
        }
    }

    /// See [`Members::track_membership`].
    pub fn track_membership(&self) -> impl Future<Output = ()> + use<> {
        self.members.clone().track_membership()
    }

    /// Keeps the client of `outbox` connected while `request` waits behind the transfers of others. The
    /// wait counts as progress unless a member refuses, so that a thread without a host still times out.
    pub async fn report_wait<T>(
        &self,
        outbox: &Outbox,
        request: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        let (activity, start_time) = (&self.members.links.activity, Instant::now());
        let result = (activity.report_during(request, || outbox.send_keepalive())).await;
        if start_time.elapsed() >= MIN_REPORTED_WAIT
            && activity.has_transfer_within(MIN_REPORTED_WAIT)
            && (result.as_ref().err()).is_none_or(|refusal| *refusal == create_silence_refusal())
        {
            outbox.report_progress();
        }
        result
    }

    pub async fn verify_token(&self, token: &str) -> Result<(), Refusal> {
        let (hash, is_fresh) = (TokenHash::compute(token), |time: &Instant| {
            time.elapsed() < CACHE_LIFETIME
        });
        if !self.accepted_tokens.lock().get(&hash).is_some_and(is_fresh) {
            let (address, _) = self
                .ask_members(None, &ClientHello::new(token), &ClientFrame::Ping)
                .await?;
            self.members
                .addresses
                .lock()
                .sort_by_key(|member| *member != address);
            self.members.token.send_replace(Some(token.into()));
            let mut accepted_tokens = self.accepted_tokens.lock();
            accepted_tokens.retain(|_, time| is_fresh(time));
            accepted_tokens.insert(hash, Instant::now());
        }
        Ok(())
    }

    /// Returns whether a member lets `token` send a request that needs the admin role on all projects.
    pub async fn has_admin_role(&self, token: &str) -> Result<bool, Refusal> {
        let (_, mut stream) = self
            .ask_members(None, &ClientHello::new(token), &ClientFrame::Ping)
            .await?;
        let frame = create_admin_frame(&AdminRequest::ReadMembership);
        // A member checks the role before it redirects.
        Ok(matches!(
            timeout(ANSWER_TIMEOUT, exchange_frames(&mut stream, &frame)).await,
            Ok(Some(ServerFrame::Response {
                result: Ok(_) | Err(Refusal::Redirect { .. }),
                ..
            }))
        ))
    }

    /// Returns the address of the host of `thread` or of a member that relays to it, and a connection.
    pub async fn connect_to_host(
        &self,
        hello: &ClientHello,
        thread: &ThreadName,
    ) -> Result<(Arc<str>, LinkConnection), Refusal> {
        let (shard, thread) = (get_thread_shard(thread, self.shard_count), thread.clone());
        let last_host = self.hosts.lock().get(&shard).cloned();
        let (address, stream) = self
            .ask_members(last_host, hello, &ClientFrame::Route { thread })
            .await?;
        self.hosts.lock().insert(shard, address.clone());
        self.members.add_address(&address);
        Ok((address, stream))
    }

    pub async fn send_request(
        &self,
        forwarder: &RequestForwarder,
        request: Request,
    ) -> Result<Response, Refusal> {
        let address = self
            .members
            .addresses
            .lock()
            .first()
            .cloned()
            .ok_or_else(create_silence_refusal)?;
        let result =
            match Box::pin(self.members.verify_member(&address, &forwarder.hello.token)).await {
                Ok(_) => forwarder.send_request(&address, request).await,
                Err(refusal) => Err(refusal),
            };
        if is_unavailable(&result) {
            self.members
                .addresses
                .lock()
                .sort_by_key(|member| *member == address);
        }
        result
    }

    /// Races the members, from `first` on, for a connection on which `frame` is answered.
    async fn ask_members(
        &self,
        first: Option<Arc<str>>,
        hello: &ClientHello,
        frame: &ClientFrame,
    ) -> Result<(Arc<str>, LinkConnection), Refusal> {
        let mut addresses = self.members.addresses.lock().clone();
        addresses.sort_by_key(|address| Some(address) != first.as_ref());
        let (mut addresses, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
        let mut last_refusal = create_silence_refusal();
        loop {
            attempts.extend(addresses.next().map(|address| {
                timeout(ANSWER_TIMEOUT, self.follow_redirects(address, hello, frame))
            }));
            match timeout(ATTEMPT_DELAY, attempts.next()).await {
                Ok(Some(Ok(Err(refusal @ Refusal::Retry { .. })))) => last_refusal = refusal,
                Ok(Some(Ok(result))) => return result,
                Ok(None) => return Err(last_refusal),
                _ => {}
            }
        }
    }

    /// Prefers the host itself, so that payloads cross only one link.
    async fn follow_redirects(
        &self,
        address: Arc<str>,
        hello: &ClientHello,
        frame: &ClientFrame,
    ) -> Result<(Arc<str>, LinkConnection), Refusal> {
        let ask = |address, hop| {
            ask_member(
                self.members.clone(),
                address,
                hop,
                hello.clone(),
                frame.clone(),
            )
        };
        let mut result = ask(address.clone(), Hop::Final).await;
        for _ in 0..MAX_REDIRECT_COUNT {
            let Err(Refusal::Redirect { address: host }) = result else {
                return result;
            };
            // As a task, it completes a slow handshake for later sessions even if the relay answers first.
            let direct = tokio::spawn(timeout(ANSWER_TIMEOUT, ask(host.into(), Hop::Final)));
            let relayed = async {
                tokio::time::sleep(RELAY_DELAY).await;
                ask(address.clone(), Hop::Entry).await
            };
            result = tokio::select! {
                result = direct => match result {
                    Ok(Ok(result)) if !matches!(result, Err(Refusal::Retry { .. })) => result,
                    _ => ask(address.clone(), Hop::Entry).await,
                },
                result = relayed => result,
            };
        }
        result.map_err(|refusal| match refusal {
            Refusal::Redirect { .. } => create_route_refusal(&address),
            refusal => refusal,
        })
    }
}

/// Returns whether `result` asks for a retry, which another member may be able to serve.
fn is_unavailable(result: &Result<Response, Refusal>) -> bool {
    match result {
        Ok(Response::Blobs(results)) => {
            (results.iter()).any(|result| matches!(result, BlobResult::Unavailable(_)))
        }
        result => matches!(result, Err(Refusal::Retry { .. })),
    }
}

fn create_silence_refusal() -> Refusal {
    create_retry_refusal("no member of the cluster responds to the site node")
}

async fn ask_member(
    members: Arc<Members>,
    address: Arc<str>,
    hop: Hop,
    hello: ClientHello,
    frame: ClientFrame,
) -> Result<(Arc<str>, LinkConnection), Refusal> {
    Box::pin(members.verify_member(&address, &hello.token)).await?;
    let mut stream = members
        .links
        .open_connection(&address, Lane::Sessions, hop, &hello)
        .await?;
    match exchange_frames(&mut stream, &frame).await {
        Some(ServerFrame::Refused(refusal)) => Err(refusal),
        Some(_) => Ok((address, stream)),
        None => Err(create_route_refusal(&address)),
    }
}
