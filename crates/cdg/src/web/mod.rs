//! `cdg web`: serves the viewer for a repository's threads, or for one store.

mod source;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Context;
use axum::serve::ListenerExt;
use cdg_client::Store;
use cdg_web::Link;
use cdg_worktree::{Layout, Worktree};

use self::source::{LocalSource, LocalStores};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Browse the thread's code, conversation and history in a web browser, offline
    Web(WebArguments),
}

#[derive(clap::Args)]
pub struct WebArguments {
    /// The store to serve [default: all threads of the current repository]
    #[arg(long, value_name = "DIRECTORY")]
    store: Option<PathBuf>,
    /// The loopback port to listen on; 0 selects a free one
    #[arg(long, default_value_t = get_default_address().port())]
    port: u16,
}

fn get_default_address() -> SocketAddr {
    cdg_web::DEFAULT_ADDRESS
        .parse()
        .expect("the default address is valid")
}

/// Returns the stores to serve, and the thread and branch to open. It records pending changes.
fn prepare_stores(directory: Option<PathBuf>) -> anyhow::Result<(LocalStores, String, String)> {
    if let Some(directory) = directory {
        let thread = Store::open_existing(&directory)?.get_thread().to_owned();
        let stores = LocalStores::Single {
            thread: thread.clone(),
            directory,
        };
        return Ok((stores, thread, cdg_core::MAIN_BRANCH.to_owned()));
    }
    let mut worktree = Worktree::open(Layout::discover(&std::env::current_dir()?)?)?;
    worktree.record_changes()?;
    let layout = worktree.get_layout();
    let stores = LocalStores::Repository(layout.clone().into());
    Ok((
        stores,
        layout.get_thread().to_owned(),
        worktree.get_branch().to_owned(),
    ))
}

pub fn run_command(Command::Web(arguments): Command) -> anyhow::Result<ExitCode> {
    let (stores, thread, branch) = prepare_stores(arguments.store)?;
    let address = SocketAddr::new(get_default_address().ip(), arguments.port);
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    runtime.block_on(serve_stores(stores, &thread, &branch, address))?;
    Ok(ExitCode::SUCCESS)
}

async fn serve_stores(
    stores: LocalStores,
    thread: &str,
    branch: &str,
    address: SocketAddr,
) -> anyhow::Result<()> {
    let listener = tokio::net::TcpListener::bind(address)
        .await
        .with_context(|| format!("cannot listen on {address}; --port selects another port"))?;
    let token = hex::encode(rand::random::<[u8; 16]>());
    let link = Link {
        thread: Some(thread),
        branch: Some(branch).filter(|&branch| branch != cdg_core::MAIN_BRANCH),
        token: Some(&token),
        ..Link::default()
    };
    println!(
        "{}",
        link.format_url(&format!("http://{}", listener.local_addr()?))
    );
    eprintln!("Open this URL in a browser. Press Ctrl-C to stop.");
    let source = LocalSource::new(stores, &token);
    let listener = listener.tap_io(|stream| _ = stream.set_nodelay(true));
    Ok(axum::serve(listener, cdg_web::create_router(Arc::new(source))).await?)
}
