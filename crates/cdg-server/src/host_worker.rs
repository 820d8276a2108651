//! The thread of one of the host's workers.
//!
//! A job that must wait for object storage *detaches*: a new thread takes over the worker, with the rest of its
//! batch, and the old thread ends with that job. So no other job ever waits for the bucket.

use std::cell::RefCell;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;

use cdg_node::{HostBatch, Job, Node};

use crate::inbox::{Event, Inbox};

/// Beyond this, a job fails instead of waiting.
const MAX_DETACHED_JOB_COUNT: usize = 256;

static DETACHED_JOB_COUNT: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static STATE: RefCell<ThreadState> = const { RefCell::new(ThreadState::NoJob) };
}

enum ThreadState {
    NoJob,
    Attached(HostWorker, HostBatch),
    Detached,
}

pub(crate) struct HostWorker {
    pub inbox: Arc<Inbox>,
    pub batches: mpsc::Receiver<Job>,
}

impl HostWorker {
    /// Runs `unfinished` and then each later batch, until a job detaches or the node stops.
    pub fn run_batches(mut self, mut unfinished: Option<HostBatch>) {
        let inbox = self.inbox.clone();
        while let Some(mut batch) = unfinished.take().or_else(|| self.receive_batch()) {
            while let Some(job) = batch.pop_job() {
                STATE.set(ThreadState::Attached(self, batch));
                let result = job.run();
                let ThreadState::Attached(worker, rest) = STATE.replace(ThreadState::NoJob) else {
                    DETACHED_JOB_COUNT.fetch_sub(1, Ordering::Relaxed);
                    return inbox.push_event(Event::JobFinished(result.into()));
                };
                (self, batch) = (worker, rest);
                batch.push_result(result);
            }
            inbox.push_event(Event::JobFinished(Job::Host(batch).run()));
        }
    }

    fn receive_batch(&self) -> Option<HostBatch> {
        match self.batches.recv().ok()? {
            Job::Host(batch) => Some(batch),
            job => unreachable!("a worker of the host received {job:?}"),
        }
    }
}

/// Call it before blocking. Returns whether this thread runs a job of the host. After an error it must not block.
pub(crate) fn detach_current_job() -> Result<bool, String> {
    STATE.with_borrow_mut(|state| {
        match state {
            ThreadState::NoJob => return Ok(false),
            ThreadState::Detached => return Ok(true),
            ThreadState::Attached(..) => {}
        }
        if DETACHED_JOB_COUNT.load(Ordering::Relaxed) >= MAX_DETACHED_JOB_COUNT {
            return Err(format!(
                "{MAX_DETACHED_JOB_COUNT} reads are already waiting"
            ));
        }
        let (sender, receiver) = mpsc::channel::<(HostWorker, HostBatch)>();
        let continue_worker = move || {
            if let Ok((worker, batch)) = receiver.recv() {
                worker.run_batches(Some(batch));
            }
        };
        let name = thread::current().name().unwrap_or_default().to_owned();
        (thread::Builder::new().name(name).spawn(continue_worker))
            .map_err(|error| format!("failed to start a thread: {error}"))?;
        if let ThreadState::Attached(worker, batch) =
            std::mem::replace(state, ThreadState::Detached)
        {
            DETACHED_JOB_COUNT.fetch_add(1, Ordering::Relaxed);
            // It precedes both results, so the node never counts zero jobs in between.
            (worker.inbox).push_event(Event::Call(Box::new(Node::record_detached_job)));
            sender.send((worker, batch)).expect("the new thread waits");
        }
        Ok(true)
    })
}
