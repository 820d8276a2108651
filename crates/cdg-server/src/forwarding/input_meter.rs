//! Counts the input that HTTP/2 has buffered for the streams of a link.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use h2::FlowControl;
use tokio::sync::OwnedSemaphorePermit;

use crate::budget::ByteBudget;

pub(super) const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(250);
/// A link uses the node's budget only beyond this, so that other links cannot end its live sessions.
const EXEMPT_BYTES: usize = 256 << 10;

pub(super) struct InputMeter {
    budget: ByteBudget,
    reservation: Option<OwnedSemaphorePermit>,
    streams: Vec<Weak<FlowControl>>,
}

impl InputMeter {
    pub fn new(budget: ByteBudget) -> Self {
        Self {
            budget,
            reservation: None,
            streams: Vec::new(),
        }
    }

    /// Counts a stream until the result is dropped. The result keeps the stream open.
    pub fn add_stream(&mut self, flow_control: FlowControl) -> Arc<FlowControl> {
        let registration = Arc::new(flow_control);
        self.streams.push(Arc::downgrade(&registration));
        registration
    }

    /// Fails if the unread input does not fit in the budget.
    pub fn update_reservation(&mut self) -> io::Result<()> {
        self.streams.retain(|stream| stream.strong_count() > 0);
        let streams = self.streams.iter().filter_map(Weak::upgrade);
        let byte_count: usize = streams.map(|stream| stream.used_capacity()).sum();
        self.reservation = None;
        if byte_count > EXEMPT_BYTES {
            let reservation = self.budget.try_reserve_bytes(byte_count).ok_or_else(|| {
                io::Error::other(format!(
                    "{byte_count} unread bytes of a link exceed the node's budget"
                ))
            });
            self.reservation = Some(reservation?);
        }
        Ok(())
    }
}

/// Reserves the unread input of one stream in `budget`, and returns when it no longer fits.
pub(crate) async fn wait_for_excess_input(flow_control: Option<&FlowControl>, budget: &ByteBudget) {
    let mut meter = InputMeter::new(budget.clone());
    let _registration = flow_control.map(|stream| meter.add_stream(stream.clone()));
    loop {
        tokio::time::sleep(MEASUREMENT_INTERVAL).await;
        if meter.update_reservation().is_err() {
            return;
        }
    }
}
