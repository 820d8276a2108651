//! Direct use of the wire protocol.

use std::io::{Read, Write};
use std::net::TcpStream;

use bytes::BytesMut;
use cdg_delta::{Chunk, Operation, Role, Run, RunBody, RunHeader, binary};
use cdg_graph::{ActorId, DeltaId};
use cdg_testkit::{Cluster, DEFAULT_TIMEOUT};
use cdg_wire::{ClientDecoder, ClientEncoder, ClientFrame, Refusal, ServerFrame, Upload};

/// A client that skips the checks of the client library.
pub struct RawConnection {
    socket: TcpStream,
    decoder: ClientDecoder,
    input: BytesMut,
}

impl RawConnection {
    pub fn open(cluster: &Cluster) -> Self {
        Self::open_with_token(cluster, cluster.get_endpoint().token)
    }

    pub fn open_with_token(cluster: &Cluster, token: String) -> Self {
        Self::connect(&cluster.get_node(0).address, token)
    }

    pub fn connect(address: &str, token: String) -> Self {
        let socket = TcpStream::connect(address).unwrap();
        socket.set_read_timeout(Some(DEFAULT_TIMEOUT)).unwrap();
        let mut connection = Self {
            socket,
            decoder: ClientDecoder::default(),
            input: BytesMut::new(),
        };
        connection.send_bytes(&encode_frame(ClientFrame::Hello {
            token,
            version: cdg_wire::Version::LATEST,
        }));
        connection
    }

    /// Ignores errors, because the node may refuse and close at any byte.
    pub fn send_bytes(&mut self, bytes: &[u8]) -> &mut Self {
        let _ = self.socket.write_all(bytes);
        self
    }

    pub fn read_frame(&mut self) -> ServerFrame {
        loop {
            if let Some(frame) = self.decoder.decode_frame(&mut self.input).unwrap() {
                return frame;
            }
            let mut buffer = [0; 4096];
            let byte_count = self.socket.read(&mut buffer).unwrap();
            assert!(
                byte_count > 0,
                "the node closed the connection without a refusal"
            );
            self.input.extend_from_slice(&buffer[..byte_count]);
        }
    }

    pub fn read_refusal(&mut self) -> Refusal {
        loop {
            if let ServerFrame::Refused(refusal) = self.read_frame() {
                return refusal;
            }
        }
    }

    pub fn wait_until_closed(&mut self) {
        self.socket.read_to_end(&mut Vec::new()).unwrap();
    }

    pub fn is_served(&mut self) -> bool {
        !matches!(
            self.send_bytes(&encode_frame(ClientFrame::Ping))
                .read_frame(),
            ServerFrame::Refused(_)
        )
    }
}

pub fn encode_frame(frame: ClientFrame) -> Vec<u8> {
    let mut bytes = Vec::new();
    ClientEncoder::default().encode_frame(&frame, &mut bytes);
    bytes
}

pub fn encode_frame_length(byte_count: usize) -> Vec<u8> {
    let mut bytes = Vec::new();
    binary::write_varint(&mut bytes, byte_count as u64);
    bytes
}

pub fn encode_message_upload(text: String, parent_count: usize) -> Vec<u8> {
    let create_id = |actor| DeltaId {
        actor: ActorId(actor as u64),
        sequence: 0,
    };
    let header = RunHeader {
        id: create_id(0),
        parents: (1..=parent_count).map(create_id).collect(),
        branch: "main".into(),
        author: "author".into(),
        time_ms: 0,
        cause: create_id(0),
        certainty: Default::default(),
        attribution: None,
        operation: Operation::Message {
            role: Role::User,
            external_id: None,
        },
    };
    let chunk = Chunk::encode(&[Run {
        header,
        body: RunBody::from_text(text),
    }]);
    encode_frame(ClientFrame::Upload(Upload::Chunk(chunk)))
}
