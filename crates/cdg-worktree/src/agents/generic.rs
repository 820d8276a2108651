//! A program that reports its own events in the neutral format.

use serde_json::Value;

use super::adapter::{AgentAdapter, Behavior, Installation, PayloadConverter};
use super::neutral;

pub struct Generic;

impl AgentAdapter for Generic {
    fn get_name(&self) -> &'static str {
        "generic"
    }

    fn get_installation(&self) -> Option<&'static Installation> {
        None
    }

    fn get_behavior(&self) -> &'static Behavior {
        &Behavior::NEUTRAL
    }

    fn get_payload_converter(&self) -> Option<PayloadConverter> {
        Some(|payload| serde_json::from_value(payload).map(Some))
    }

    fn convert_output(&self, output: Value) -> Value {
        neutral::convert_output(&output)
    }
}
