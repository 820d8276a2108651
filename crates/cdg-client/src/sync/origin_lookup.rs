//! Asks a node that seems superseded for its restore. A session names only the timeline, and a forced
//! recovery on nodes of release 0.3 makes that look older than it is.

use std::thread::JoinHandle;
use std::time::Duration;

use cdg_wire::timeline::TimelineOrigin;

use super::ServerConfig;
use super::status::{create_client, fetch_status};

const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct OriginLookup {
    config: ServerConfig,
    task: Option<JoinHandle<Option<TimelineOrigin>>>,
}

impl OriginLookup {
    pub fn new(config: ServerConfig) -> Self {
        Self { config, task: None }
    }

    /// Asks `address` in the background, unless a request is pending. The next refusal repeats a failed one.
    pub fn start_request(&mut self, address: &str) {
        if self.task.is_none() {
            let (config, address) = (self.config.clone(), address.to_owned());
            let thread = std::thread::Builder::new().name("cdg-status".into());
            self.task = thread.spawn(move || fetch_origin(config, &address)).ok();
        }
    }

    pub fn poll_result(&mut self) -> Option<TimelineOrigin> {
        self.task.take_if(|task| task.is_finished())?.join().ok()?
    }
}

fn fetch_origin(config: ServerConfig, address: &str) -> Option<TimelineOrigin> {
    let status: serde_json::Value = create_client(config, address, STATUS_TIMEOUT)
        .and_then(fetch_status)
        .ok()?;
    Some(TimelineOrigin {
        timeline: status["timeline"].as_u64()?,
        restore_id: status["restore_id"].as_u64()?,
    })
}
