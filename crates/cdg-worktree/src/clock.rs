//! Wall-clock time. It dates deltas and bounds delays; ordering never depends on it.

use std::time::{SystemTime, UNIX_EPOCH};

/// Returns the milliseconds since the Unix epoch.
pub fn get_time_ms() -> u64 {
    convert_to_ms(SystemTime::now())
}

pub fn convert_to_ms(time: SystemTime) -> u64 {
    (time.duration_since(UNIX_EPOCH)).map_or(0, |elapsed| elapsed.as_millis() as u64)
}
