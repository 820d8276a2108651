//! The threads of a local viewer: one store, or all those of a repository.

use std::path::PathBuf;
use std::sync::{Arc, Weak};

use cdg_api::blame::CheckoutIndex;
use cdg_client::Store;
use cdg_client::sync::{ServerConfig, SyncDriver};
use cdg_core::ErrorKind;
use cdg_web::{
    Connection, ImportTracer, JsonResponse, OriginSources, Query, ThreadFilter, ThreadSource,
    ThreadView, WebError,
};
use cdg_worktree::{Layout, start_sync_driver};
use parking_lot::{Mutex, MutexGuard};

const MAX_OPEN_THREAD_COUNT: usize = 8;

pub enum LocalStores {
    Single { thread: String, directory: PathBuf },
    Repository(Box<Layout>),
}

/// Stores behind a token, which keeps out other local users and other sites' pages.
pub struct LocalSource {
    stores: LocalStores,
    /// By name, the least recently used first.
    open_threads: Mutex<Vec<(String, Arc<Mutex<OpenThread>>)>>,
    /// Hashes compare in constant time.
    token_hash: blake3::Hash,
}

struct OpenThread {
    store: Store,
    view: ThreadView,
    /// Started only when the store lacks transcripts and a server is configured.
    driver: Option<SyncDriver>,
}

impl LocalSource {
    pub fn new(stores: LocalStores, token: &str) -> Self {
        Self {
            stores,
            open_threads: Mutex::default(),
            token_hash: blake3::hash(token.as_bytes()),
        }
    }

    fn open_thread(&self, name: &str) -> Result<Arc<Mutex<OpenThread>>, WebError> {
        let (directory, sources) = match &self.stores {
            LocalStores::Single { thread, directory } => (
                (thread == name).then(|| directory.clone()),
                OriginSources::default(),
            ),
            LocalStores::Repository(layout) => (
                layout.find_store_directory(name),
                create_origin_sources(layout),
            ),
        };
        let directory = directory.ok_or_else(|| {
            WebError::new(
                ErrorKind::NotFound,
                format!("thread {name:?} does not exist in this viewer's stores"),
            )
        })?;
        let mut store = Store::open_existing(&directory)?;
        if let LocalStores::Repository(_) = self.stores {
            store = store.with_name_check();
        }
        let view = ThreadView::open(store.clone(), sources)?;
        let thread = Arc::new(Mutex::new(OpenThread {
            store,
            view,
            driver: None,
        }));
        let maintained_thread = Arc::downgrade(&thread);
        std::thread::spawn(move || maintain_until_closed(&maintained_thread));
        Ok(thread)
    }

    fn get_or_open_thread(&self, name: &str) -> Result<Arc<Mutex<OpenThread>>, WebError> {
        let mut threads = self.open_threads.lock();
        let thread = match threads.iter().position(|(other, _)| other == name) {
            Some(index) => threads.remove(index).1,
            None => self.open_thread(name)?,
        };
        if threads.len() == MAX_OPEN_THREAD_COUNT {
            threads.remove(0);
        }
        threads.push((name.to_owned(), thread.clone()));
        Ok(thread)
    }
}

impl ThreadSource for LocalSource {
    fn get_user(&self, token: Option<&str>) -> Result<String, WebError> {
        match token {
            Some(token) if blake3::hash(token.as_bytes()) == self.token_hash => {
                Ok(cdg_client::get_default_author())
            }
            _ => Err(WebError::new(
                ErrorKind::Unauthorized,
                "token is missing or invalid: open the URL that `cdg web` printed",
            )),
        }
    }

    fn list_threads(
        &self,
        token: Option<&str>,
        filter: &ThreadFilter,
        limit: usize,
    ) -> Result<Vec<String>, WebError> {
        self.get_user(token)?;
        let mut names = match &self.stores {
            LocalStores::Single { thread, .. } => vec![thread.clone()],
            LocalStores::Repository(layout) => {
                let threads = layout.list_threads().map_err(convert_worktree_error)?;
                Vec::from_iter(threads.iter().map(|thread| thread.get_name().to_owned()))
            }
        };
        names.retain(|name| filter.matches_name(name));
        names.sort();
        names.truncate(limit);
        Ok(names)
    }

    fn get_checkout(&self, token: Option<&str>) -> Result<serde_json::Value, WebError> {
        self.get_user(token)?;
        let LocalStores::Repository(layout) = &self.stores else {
            return Ok(serde_json::Value::Null);
        };
        let layout = Layout::discover(layout.get_root()).map_err(convert_worktree_error)?;
        let thread = layout.get_thread();
        let store = self.get_or_open_thread(thread)?.lock().store.clone();
        let branch = layout.read_branch(&store).map_err(convert_worktree_error)?;
        let head = layout
            .read_unrecorded_head(&store)
            .map_err(convert_worktree_error)?;
        Ok(serde_json::json!({ "thread": thread, "branch": branch, "unrecorded_head": head }))
    }

    fn run_query(
        &self,
        token: Option<&str>,
        thread: &str,
        query: Query,
    ) -> Result<JsonResponse, WebError> {
        self.get_user(token)?;
        let thread = self.get_or_open_thread(thread)?;
        let OpenThread {
            store,
            view,
            driver,
        } = &mut *thread.lock();
        if driver.is_none() && store.get_counts()?.pending_transcript_bytes > 0 {
            let config = ServerConfig::from_environment(None).ok();
            *driver = config.and_then(|config| start_sync_driver(store, &config).ok());
        }
        view.run_query(
            &query,
            Connection {
                driver: driver.as_ref(),
                sync_error: None,
            },
        )
    }
}

fn maintain_until_closed(thread: &Weak<Mutex<OpenThread>>) {
    let run_step = |thread: Arc<Mutex<OpenThread>>| {
        let mut thread = thread.lock();
        let delay = thread.view.run_maintenance(None);
        // A waiting query runs before the next step.
        MutexGuard::unlock_fair(thread);
        delay
    };
    while let Some(delay) = thread.upgrade().map(run_step) {
        std::thread::sleep(delay);
    }
}

fn create_origin_sources(layout: &Layout) -> OriginSources {
    let layout = layout.clone();
    OriginSources {
        import_tracer: Some(create_import_tracer(layout.clone())),
        index: CheckoutIndex::find(".".as_ref()).map(|index| Box::new(index) as _),
        has_thread: Some(Box::new(move |thread| {
            layout.find_store_directory(thread).is_some()
        })),
    }
}

fn create_import_tracer(layout: Layout) -> ImportTracer {
    Box::new(move |document, version, path, offset, length| {
        let spans = layout.trace_text(document, version, path, offset, Some(length));
        spans.map_err(convert_worktree_error)
    })
}

fn convert_worktree_error(error: cdg_worktree::Error) -> WebError {
    WebError::new(ErrorKind::Storage, error)
}
