//! Makes each head view cross a site node's link once, for all the replicas behind it.

use std::collections::VecDeque;
use std::sync::Arc;

use cdg_client::sync::head_views::protocol::{HeadViewRequest, Merger, Operation, ViewHash};
use cdg_wire::{Refusal, Request, Response};
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::sync::OnceCell;

use super::encode_json;

const MAX_PAGE_COUNT: usize = 32;

/// The thread, the hash of its view, and the offset.
type PageKey = (String, ViewHash, usize);

#[derive(Deserialize)]
struct AdminPayload {
    head_view: HeadViewRequest,
}

/// A client needs no role to read a cached page: only a reader of the thread can learn the hash that
/// names it, and it holds no text.
#[derive(Default)]
pub(crate) struct SiteViewCache {
    /// Newest first.
    pages: Mutex<VecDeque<(PageKey, Arc<OnceCell<Response>>)>>,
}

impl SiteViewCache {
    /// Answers any `request` of a site's client. `forward` sends it to the cluster.
    pub async fn handle_request<F: Future<Output = Result<Response, Refusal>>>(
        &self,
        request: Request,
        forward: impl FnOnce(Request) -> F,
    ) -> Result<Response, Refusal> {
        let payload = match &request {
            Request::Admin(payload) => serde_json::from_slice::<AdminPayload>(payload).ok(),
            _ => None,
        };
        match payload.map(|payload| (payload.head_view.thread, payload.head_view.operation)) {
            Some((thread, Operation::Read { hash, offset })) => {
                let page = self.get_page((thread, hash, offset));
                page.get_or_try_init(|| forward(request)).await.cloned()
            }
            Some((_, Operation::ListMergers)) => forward(request).await.map(remove_addresses),
            _ => forward(request).await,
        }
    }

    fn get_page(&self, key: PageKey) -> Arc<OnceCell<Response>> {
        let mut pages = self.pages.lock();
        let index = pages.iter().position(|(other, _)| *other == key);
        let (key, page) =
            (index.and_then(|index| pages.remove(index))).unwrap_or((key, Arc::default()));
        pages.push_front((key, page.clone()));
        pages.truncate(MAX_PAGE_COUNT);
        page
    }
}

/// Keeps a replica from dialing the mergers past its site node.
fn remove_addresses(response: Response) -> Response {
    let Response::Admin(payload) = &response else {
        return response;
    };
    let mut mergers: Vec<Merger> = serde_json::from_slice(payload).unwrap_or_default();
    mergers.iter_mut().for_each(|merger| merger.address = None);
    Response::Admin(encode_json(mergers))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use futures_util::future::join_all;

    use super::*;

    fn create_request(operation: Operation) -> Request {
        let request = HeadViewRequest {
            thread: "project/thread".to_owned(),
            node_id: Some(1),
            operation,
        };
        Request::Admin(encode_json(serde_json::json!({ "head_view": request })))
    }

    #[tokio::test]
    async fn concurrent_reads_of_a_page_share_one_request_and_a_failure_is_not_cached() {
        let (cache, request_count) = (SiteViewCache::default(), AtomicUsize::new(0));
        let forward = async |_| {
            tokio::task::yield_now().await;
            match request_count.fetch_add(1, Ordering::Relaxed) {
                0 => Err(Refusal::NotFound("no view".to_owned())),
                _ => Ok(Response::Admin("page".into())),
            }
        };
        let read_page = |offset| {
            cache.handle_request(
                create_request(Operation::Read {
                    hash: [1; 32],
                    offset,
                }),
                forward,
            )
        };
        let results = join_all([0, 0, 0, 0, 1].map(read_page)).await;
        assert_eq!(results.iter().filter(|result| result.is_ok()).count(), 4);
        assert_eq!(request_count.into_inner(), 3);
    }
}
