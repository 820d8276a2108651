//! How a client learns that the other end of a connection is a node, before it sends its token,
//! and how both ends start the protocol again on one connection.

use crate::ClusterId;

/// The ALPN identifier and the WebSocket subprotocol.
pub const PROTOCOL_NAME: &str = "cdg";
/// A client also offers this ALPN identifier. A member never selects it, but then sends
/// [`super::ServerFrame::ClusterHash`] with its half of the TLS handshake.
pub const CLUSTER_HASH_REQUEST: &str = "cdg-cluster-hash";
/// The ALPN identifier of a link between two nodes: HTTP/2, with one client connection in each stream.
pub const RELAY_PROTOCOL_NAME: &str = "cdg-relay";
/// Replaces ALPN on a plaintext connection.
pub const GREETING: &[u8] = b"cdg?\r\n";
pub const GREETING_REPLY: &[u8] = b"cdg!\r\n";
/// An empty frame. A node sends it before a refusal, to offer that the connection stays open. The
/// client accepts by sending it too, and both then continue as on a new connection.
pub const RESTART_MARKER: u8 = 0;

/// Identifies a cluster without revealing its ID, which is the key of its fingerprints.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClusterHash(pub(crate) [u8; 32]);

impl ClusterHash {
    pub fn compute(id: &ClusterId) -> Self {
        Self(blake3::derive_key("cdg cluster hash", id))
    }
}
