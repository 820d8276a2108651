//! `cdg web`: serves the viewer for one local store.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Context;
use axum::serve::ListenerExt;
use cdg_client::Store;
use cdg_core::ErrorKind;
use cdg_web::{JsonResponse, Link, Query, ThreadSource, ThreadView, WebError};
use parking_lot::Mutex;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Browse the thread's code, conversation and history in a web browser, offline
    Web(WebArguments),
}

#[derive(clap::Args)]
pub struct WebArguments {
    /// The store to serve [default: that of the current working directory]
    #[arg(long, value_name = "DIRECTORY")]
    store: Option<PathBuf>,
    /// The loopback port to listen on; 0 selects a free one
    #[arg(long, default_value_t = get_default_address().port())]
    port: u16,
}

/// One store behind a token, which keeps out other local users and other sites' pages.
struct LocalSource {
    thread: String,
    view: Mutex<ThreadView>,
    /// Hashes compare in constant time.
    token_hash: blake3::Hash,
}

impl LocalSource {
    fn check_token(&self, token: Option<&str>) -> Result<(), WebError> {
        match token {
            Some(token) if blake3::hash(token.as_bytes()) == self.token_hash => Ok(()),
            _ => Err(WebError::new(
                ErrorKind::Unauthorized,
                "token is missing or invalid: open the URL that `cdg web` printed",
            )),
        }
    }
}

impl ThreadSource for LocalSource {
    fn list_threads(
        &self,
        token: Option<&str>,
        prefix: &str,
        _limit: usize,
    ) -> Result<Vec<String>, WebError> {
        self.check_token(token)?;
        let thread = &self.thread;
        Ok(Vec::from_iter(
            thread.starts_with(prefix).then(|| thread.to_owned()),
        ))
    }

    fn run_query(
        &self,
        token: Option<&str>,
        thread: &str,
        query: Query,
    ) -> Result<JsonResponse, WebError> {
        self.check_token(token)?;
        if thread != self.thread {
            let message = format!(
                "this viewer serves thread {:?}, not {thread:?}",
                self.thread
            );
            return Err(WebError::new(ErrorKind::NotFound, message));
        }
        self.view.lock().run_query(query)
    }
}

fn get_default_address() -> SocketAddr {
    cdg_web::DEFAULT_ADDRESS
        .parse()
        .expect("the default address is valid")
}

/// Records pending changes of the current working directory, and returns its store directory.
fn prepare_worktree_store() -> anyhow::Result<PathBuf> {
    let layout = cdg_worktree::Layout::discover(&std::env::current_dir()?)?;
    let directory = layout.get_store_directory();
    cdg_worktree::Worktree::open(layout)?.record_changes()?;
    Ok(directory)
}

pub fn run_command(Command::Web(arguments): Command) -> anyhow::Result<ExitCode> {
    let directory = arguments.store.map_or_else(prepare_worktree_store, Ok)?;
    let address = SocketAddr::new(get_default_address().ip(), arguments.port);
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    runtime.block_on(serve_store(Store::open_existing(&directory)?, address))?;
    Ok(ExitCode::SUCCESS)
}

async fn serve_store(store: Store, address: SocketAddr) -> anyhow::Result<()> {
    let listener = tokio::net::TcpListener::bind(address)
        .await
        .with_context(|| format!("cannot listen on {address}; --port selects another port"))?;
    let token = hex::encode(rand::random::<[u8; 16]>());
    let link = Link {
        thread: Some(store.get_thread()),
        token: Some(&token),
        ..Link::default()
    };
    println!(
        "{}",
        link.format_url(&format!("http://{}", listener.local_addr()?))
    );
    eprintln!("Open this URL in a browser. Press Ctrl-C to stop.");
    let source = LocalSource {
        thread: store.get_thread().to_owned(),
        view: ThreadView::open(store)?.into(),
        token_hash: blake3::hash(token.as_bytes()),
    };
    let listener = listener.tap_io(|stream| _ = stream.set_nodelay(true));
    Ok(axum::serve(listener, cdg_web::create_router(Arc::new(source))).await?)
}
