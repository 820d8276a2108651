//! `cdg rpc`: a replica as JSON-RPC 2.0, one request or batch a line.
//!
//! The main thread reads requests and runs them in order, with no hand-off. A background thread
//! takes the same session lock to answer finished `sync` calls and fetches, to publish remote changes
//! and to save snapshots.
//!
//! Responses wait in a buffer while further requests are ready, so pipelined writes
//! share one fsync; nothing is printed before that fsync.

mod background;
mod dispatch;
mod error;
mod event;
mod fetching;
mod input;
mod json_text;
mod known_lengths;
mod methods;
mod output;
mod parameters;
mod reads;
mod request;
mod session;
mod session_methods;
mod spool;
mod subscription;
mod syncing;
mod writes;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::mpsc;

use anyhow::Context;
use background::run_background_loop;
use cdg_client::{ErrorKind, Maintenance, Replica, Store, get_default_author};
use cdg_wire::ThreadName;
use error::RpcError;
use event::Event;
use input::{Line, LineReader, MAX_LINE_BYTES};
use parking_lot::{FairMutex, FairMutexGuard};
use request::parse_batch;
use session::Session;

const UNACKNOWLEDGED_EXIT_STATUS: u8 = 3;

#[derive(clap::Args)]
pub struct Arguments {
    /// The store's directory; it is created on first use
    #[arg(long, value_name = "DIRECTORY")]
    store: PathBuf,
    /// The thread's name, as PROJECT/NAME
    #[arg(long, value_name = "NAME")]
    thread: ThreadName,
    /// Comma-separated host:port of any nodes
    #[arg(long, env = "CDG_SERVER")]
    server: Option<String>,
    /// The author of this process's deltas [default: CDG_AUTHOR, else the login name]
    #[arg(long)]
    author: Option<String>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    // A write past the file size limit must fail like one to a full disk, not kill the process.
    // SAFETY: ignoring a signal installs no handler.
    unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
    cdg_client::find_parent_message()?;
    let author = arguments.author.unwrap_or_else(get_default_author);
    let store = Store::open(&arguments.store, arguments.thread.as_str())?;
    let replica = Replica::new_unrefreshed(store, &author, Default::default());
    let (events, event_receiver) = mpsc::channel();
    let session = FairMutex::new(Session::new(
        replica,
        arguments.thread,
        arguments.server,
        events.clone(),
    ));
    let mut maintenance = Maintenance::default();
    let result = std::thread::scope(|scope| {
        scope.spawn(|| run_background_loop(&session, event_receiver, &mut maintenance));
        let result = serve_requests(&session);
        // The receiver is gone only if the background loop has panicked, which the scope reports.
        events
            .send(if result.is_ok() {
                Event::InputEnded
            } else {
                Event::Aborted
            })
            .ok();
        result
    });
    let mut session = session.into_inner();
    let unacknowledged_count = session.wait_for_acknowledgements()?;
    session.driver = None;
    result?;
    if let Err(error) = maintenance.finish(&mut session.replica) {
        tracing::warn!(%error, "failed to save snapshots");
    }
    if unacknowledged_count > 0 {
        crate::report_error(&anyhow::anyhow!(
            "{unacknowledged_count} saved deltas are not acknowledged; sync the store again"
        ));
        return Ok(ExitCode::from(UNACKNOWLEDGED_EXIT_STATUS));
    }
    Ok(ExitCode::SUCCESS)
}

fn serve_requests(session: &FairMutex<Session>) -> anyhow::Result<()> {
    let mut input = LineReader::new(std::io::stdin().lock(), MAX_LINE_BYTES);
    while let Some(line) = input.read_line().context("failed to read stdin")? {
        let mut session = session.lock();
        handle_line(&mut session, line)?;
        if !input.has_buffered_line() || session.output.is_due() {
            session.flush()?;
        }
    }
    Ok(())
}

fn handle_line(session: &mut FairMutexGuard<Session>, line: Line) -> anyhow::Result<()> {
    match line {
        Line::Complete(line) if line.trim_ascii().is_empty() => {}
        Line::Complete(line) => match parse_batch(line) {
            Ok(None) => run_request(session, line)?,
            Ok(Some(requests)) => {
                session.output.open_batch();
                for request in requests {
                    run_request(session, request.get().as_bytes())?;
                }
                session.output.close_batch();
            }
            Err(error) => session.refuse_request(line, error),
        },
        Line::Oversized(prefix) => {
            let message = format!("the request exceeds the limit of {MAX_LINE_BYTES} bytes");
            session.refuse_request(prefix, RpcError::new(ErrorKind::LimitExceeded, message));
        }
    }
    Ok(())
}

/// Returns when the next request may start.
fn run_request(session: &mut FairMutexGuard<Session>, bytes: &[u8]) -> anyhow::Result<()> {
    session.handle_request(bytes);
    if let Some(completion) = session.waiting_write.take() {
        session.flush()?;
        FairMutexGuard::unlocked(session, || completion.recv().ok());
    }
    Ok(())
}
