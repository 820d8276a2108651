//! Lets a client that reaches one node use all of them.
//!
//! For each of its clients, a node opens ordinary client connections to other nodes, with that
//! client's token. They are streams of a shared link, so they cost no handshake.

mod links;
mod requests;
mod routes;
mod stream;

pub(crate) use links::{Lane, Links, accept_streams};
pub(crate) use requests::RequestForwarder;
pub(crate) use routes::{Route, RoutePublisher, Routes};
