//! How a client learns that the other end of a connection is a node, before it sends its token.

/// The ALPN identifier and the WebSocket subprotocol.
pub const PROTOCOL_NAME: &str = "cdg";
/// The ALPN identifier of a link between two nodes: HTTP/2, with one client connection in each stream.
pub const RELAY_PROTOCOL_NAME: &str = "cdg-relay";
/// Replaces ALPN on a plaintext connection.
pub const GREETING: &[u8] = b"cdg?\r\n";
pub const GREETING_REPLY: &[u8] = b"cdg!\r\n";
