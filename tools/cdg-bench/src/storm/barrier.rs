//! Agreement on a start time among the machines of a storm, through a second thread.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cdg_client::Replica;
use cdg_delta::Role;

use crate::target::{AUTHOR, STEP_TIMEOUT, Target, start_driver};

pub const POLL_INTERVAL: Duration = Duration::from_millis(200);
const START_DELAY_SECONDS: u64 = 3;

/// Announces `prepared_count` replicas at the barrier `name`, waits until all machines together have
/// announced `replica_count` there, and returns a Unix time at which all of them can start.
pub fn wait_for_machines(
    target: &Target,
    thread: &str,
    name: &str,
    prepared_count: usize,
    replica_count: usize,
) -> Result<u64> {
    let directory = target.scratch.join(name);
    let mut replica = Replica::open(&directory, &format!("{thread}-{name}"), AUTHOR)?;
    replica.write(|transaction| {
        transaction.append_message(Role::System, &prepared_count.to_string(), None, None)
    })?;
    let driver = start_driver(target.config.clone(), replica.get_store())?;
    let deadline = Instant::now() + STEP_TIMEOUT;
    loop {
        driver.sync(STEP_TIMEOUT)?;
        let head = replica.get_head()?;
        let (mut total_count, mut latest_time_ms) = (0, 0);
        for message in replica.read()?.list_messages(&head, None, None)? {
            total_count += message.text.parse::<usize>()?;
            latest_time_ms = latest_time_ms.max(message.time);
        }
        if total_count >= replica_count {
            return Ok(latest_time_ms / 1000 + START_DELAY_SECONDS);
        }
        ensure!(
            Instant::now() < deadline,
            "only {total_count} of {replica_count} replicas were prepared within {STEP_TIMEOUT:?}"
        );
        std::thread::sleep(POLL_INTERVAL);
    }
}
