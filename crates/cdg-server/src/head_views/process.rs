//! The node's side of one merger process: sends it the local log, and publishes its views.

use std::io;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use cdg_host::read_files_page;
use cdg_wire::{Cursor, ThreadName, get_thread_shard};
use tokio::runtime::Handle;

use super::HeadViewService;
use super::thread_state::ThreadState;
use super::wire::{Input, MergerSettings, Output, read_message, write_message};
use crate::worker::WorkerHandle;

/// A merger that accepts no input for this long is killed.
const WORKER_TIMEOUT: Duration = Duration::from_secs(60);
/// How often the log is read at its end: within [`ACTIVE_TIME`] of a change, and afterwards.
const ACTIVE_POLL_INTERVAL: Duration = Duration::from_millis(10);
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(100);
const ACTIVE_TIME: Duration = Duration::from_secs(2);

impl HeadViewService {
    /// Runs the merger of `thread` until nobody needs it. `inputs` come from the requests of replicas.
    pub(super) fn run_merger(
        &self,
        runtime: &Handle,
        thread: &ThreadName,
        state: &Arc<ThreadState>,
        inputs: &Receiver<Input>,
    ) -> io::Result<()> {
        let (shard, own_id) = (
            get_thread_shard(thread, self.config.shard_count),
            self.config.node_id,
        );
        let leader = (self.inbox).call_node(move |node| node.get_leader(shard));
        let settings = MergerSettings {
            thread: thread.to_string(),
            is_host: runtime.block_on(leader).map_err(io::Error::other)? == Some(own_id),
        };
        let command = (self.create_command)();
        let mut worker = WorkerHandle::start(
            command,
            &self.config,
            &self.directory,
            settings,
            WORKER_TIMEOUT,
        )?;
        tracing::info!(%thread, worker_pid = worker.child.id(), "started a merger process");
        let mut socket = worker.socket.try_clone()?;
        socket.set_read_timeout(None)?;
        std::thread::scope(|scope| {
            std::thread::Builder::new().spawn_scoped(scope, || {
                while let Ok(output) = read_message::<Output>(&mut socket) {
                    let (log_offset, is_head) = (output.key.cursor.0, output.is_head);
                    tracing::info!(%thread, log_offset, is_head, "built a head view");
                    self.counters.head_views.increment();
                    state.publish_view(output);
                }
            })?;
            let result = self.send_log(runtime, thread, state, inputs, &mut worker);
            // This also ends the reading thread.
            worker.kill_child().and(result)
        })
    }

    fn send_log(
        &self,
        runtime: &Handle,
        thread: &ThreadName,
        state: &ThreadState,
        inputs: &Receiver<Input>,
        worker: &mut WorkerHandle,
    ) -> io::Result<()> {
        let shard = get_thread_shard(thread, self.config.shard_count);
        let (mut cursor, mut had_more, mut change_time) = (Cursor::default(), true, Instant::now());
        while state.is_merger_needed() {
            if let Some(status) = worker.child.try_wait()? {
                return Err(io::Error::other(format!("the process ended with {status}")));
            }
            let (name, socket) = (thread.clone(), &mut worker.socket);
            let page = self.inbox.read_shard(shard, move |reader| {
                read_files_page(reader, shard, &name, cursor)
            });
            let page = runtime.block_on(page).map_err(io::Error::other)?;
            if std::mem::replace(&mut had_more, page.has_more) || !page.chunks.is_empty() {
                (cursor, change_time) = (page.end, Instant::now());
                state.set_log_offset(cursor.offset);
                let input = Input::Chunks {
                    chunks: page.chunks,
                    cursor: (cursor.offset, cursor.hash),
                    has_more: page.has_more,
                };
                write_message(socket, &input)?;
            }
            let timeout = match (page.has_more, change_time.elapsed() < ACTIVE_TIME) {
                (true, _) => Duration::ZERO,
                (false, true) => ACTIVE_POLL_INTERVAL,
                (false, false) => IDLE_POLL_INTERVAL,
            };
            forward_inputs(inputs, timeout, socket)?;
        }
        Ok(())
    }
}

fn forward_inputs(
    inputs: &Receiver<Input>,
    timeout: Duration,
    socket: &mut UnixStream,
) -> io::Result<()> {
    match inputs.recv_timeout(timeout) {
        Ok(first) => (std::iter::once(first).chain(inputs.try_iter()))
            .try_for_each(|input| write_message(socket, &input)),
        Err(_) => Ok(()),
    }
}
