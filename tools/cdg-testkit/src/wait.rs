//! Polling with a timeout.

use std::time::{Duration, Instant};

use crate::{Error, Result};

/// Long enough that only a hang reaches it, even on an overloaded machine.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(120);

const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Calls `probe` until it returns a value. `description` completes "waiting until ...".
pub fn wait_until<T>(
    description: &str,
    timeout: Duration,
    mut probe: impl FnMut() -> Option<T>,
) -> Result<T> {
    let deadline = Instant::now() + timeout;
    let mut interval = Duration::from_millis(1);
    loop {
        if let Some(value) = probe() {
            return Ok(value);
        }
        if Instant::now() >= deadline {
            let description = description.to_owned();
            return Err(Error::Timeout {
                description,
                timeout,
            });
        }
        std::thread::sleep(interval);
        interval = (interval * 2).min(MAX_POLL_INTERVAL);
    }
}
