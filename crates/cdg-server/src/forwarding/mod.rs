//! Lets a client that reaches one node use all of them.
//!
//! For each of its clients, a node opens ordinary client connections to other nodes, with that
//! client's token. They are streams of a shared link, so they cost no handshake.

mod activity;
mod exchange;
mod input_meter;
mod links;
mod members;
mod outages;
mod payloads;
mod probes;
mod requests;
mod routes;
mod stream;
mod upstream;

pub(crate) use activity::REPORT_INTERVAL;
use cdg_wire::{ClientEncoder, ClientFrame};
pub(crate) use input_meter::wait_for_excess_input;
pub(crate) use links::{ClientHello, Hop, Lane, Links, accept_streams};
pub(crate) use payloads::{BlockReader, LinkConnection, PayloadSender};
pub(crate) use probes::{ProbeResponder, Prober};
pub(crate) use requests::RequestForwarder;
pub(crate) use routes::{Route, RoutePublisher, Routes};
pub(crate) use upstream::Upstream;

/// `frame` must not depend on the state of the encoder, as uploads do.
pub(crate) fn encode_frame(frame: &ClientFrame) -> Vec<u8> {
    let mut bytes = Vec::new();
    ClientEncoder::default().encode_frame(frame, &mut bytes);
    bytes
}
