//! Mutual proof that both ends of a peer connection hold the cluster secret.
//!
//! ```text
//! dialer   -> acceptor   MAGIC, dialer nonce
//! acceptor -> dialer     acceptor nonce
//! dialer   -> acceptor   2 x MAC("dialer", transcript)
//! acceptor -> dialer     2 x MAC("acceptor", transcript) | refusal
//!
//! refusal = MAC(nonces, TLS value, restore), restore
//! restore = restore_timeline: u64 (little-endian), 24 zero bytes
//! ```
//!
//! The transcript holds both nonces, the acceptor's node ID and a value exported from the TLS
//! session, so a proof is valid on no other connection. A certificate alone does not prove
//! membership, because a supplied authority also signs hosts outside the cluster.
//! There is one MAC for the current secret and one for the previous one, and either suffices.
//!
//! The key of a refusal is the cluster ID, which a restore keeps. It tells a node of a replaced cluster
//! that it has dialed its successor.

use std::io;

use cdg_node::NodeId;
use cdg_wire::timeline::is_superseded;
use rustls::ConnectionCommon;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::PeerContext;
use crate::secret::MemberSecrets;
use crate::transport::{MAX_TLS_BUFFER_BYTES, Stream};
use crate::{ClusterId, NodeAddress};

/// Its version also covers the replicated values, because any follower can become their host.
const MAGIC: [u8; 8] = *b"cdgpeer3";
const EARLIER_MAGICS: [[u8; 8]; 2] = [*b"cdgpeer1", *b"cdgpeer2"];

type Nonce = [u8; 32];

/// The dialed node belongs to a later restore of this node's cluster.
#[derive(Debug, thiserror::Error)]
#[error("the peer belongs to a later restore of the cluster")]
pub(super) struct SuccessorError;

/// What both ends know before the first message.
struct HandshakeTranscript<'a> {
    cluster_id: ClusterId,
    restore_timeline: u64,
    secrets: &'a MemberSecrets,
    acceptor_id: NodeId,
    /// Zero without TLS.
    tls_binding: [u8; 32],
}

/// Secures and authenticates a connection that this node opened to `peer`.
pub(super) async fn authenticate_outbound(
    socket: TcpStream,
    context: &PeerContext,
    peer: NodeId,
    address: &NodeAddress,
) -> io::Result<Stream> {
    let (tls_binding, stream): (_, Stream) = match &context.tls {
        Some(tls) => {
            let mut stream = tls
                .connector
                .connect(address.get_server_name(), socket)
                .await?;
            (stream.get_mut().1).set_buffer_limit(Some(MAX_TLS_BUFFER_BYTES));
            (export_tls_binding(stream.get_ref().1)?, Box::new(stream))
        }
        None => ([0; 32], Box::new(socket)),
    };
    HandshakeTranscript {
        cluster_id: context.cluster_id,
        restore_timeline: context.restore_timeline,
        secrets: &context.secrets,
        acceptor_id: peer,
        tls_binding,
    }
    .run_dialer(stream)
    .await
}

/// Secures and authenticates a connection that this node accepted.
pub(super) async fn authenticate_inbound(
    socket: TcpStream,
    context: &PeerContext,
) -> io::Result<Stream> {
    let (tls_binding, stream): (_, Stream) = match &context.tls {
        Some(tls) => {
            let stream = tls.acceptor.accept(socket).await?;
            (export_tls_binding(stream.get_ref().1)?, Box::new(stream))
        }
        None => ([0; 32], Box::new(socket)),
    };
    HandshakeTranscript {
        cluster_id: context.cluster_id,
        restore_timeline: context.restore_timeline,
        secrets: &context.secrets,
        acceptor_id: context.node_id,
        tls_binding,
    }
    .run_acceptor(stream)
    .await
}

impl HandshakeTranscript<'_> {
    async fn run_dialer(&self, mut stream: Stream) -> io::Result<Stream> {
        let dialer_nonce: Nonce = rand::random();
        write_message(&mut stream, &[&MAGIC[..], &dialer_nonce].concat()).await?;
        let nonces = [dialer_nonce, read_array(&mut stream).await?];
        write_message(
            &mut stream,
            self.compute_proofs("dialer", &nonces)
                .map(<[u8; 32]>::from)
                .as_flattened(),
        )
        .await?;
        let answer = read_proofs(&mut stream).await?;
        let timeline = u64::from_le_bytes(*answer[1].as_bytes().first_chunk().expect("32 bytes"));
        if answer == self.create_refusal(timeline, &nonces)
            && is_superseded(self.restore_timeline, timeline)
        {
            return Err(io::Error::other(SuccessorError));
        }
        verify_proofs(answer, self.compute_proofs("acceptor", &nonces)).map(|()| stream)
    }

    async fn run_acceptor(&self, mut stream: Stream) -> io::Result<Stream> {
        match read_array(&mut stream).await? {
            MAGIC => Ok(()),
            magic if EARLIER_MAGICS.contains(&magic) => {
                Err("the peer runs an earlier release; upgrade it to this release and restart it")
            }
            _ => Err("the connection does not use version 3 of the peer protocol"),
        }
        .map_err(io::Error::other)?;
        let nonces = [read_array(&mut stream).await?, rand::random()];
        write_message(&mut stream, &nonces[1]).await?;
        let proofs = read_proofs(&mut stream).await?;
        let result = verify_proofs(proofs, self.compute_proofs("dialer", &nonces));
        let answer = match result {
            Ok(()) => self.compute_proofs("acceptor", &nonces),
            Err(_) => self.create_refusal(self.restore_timeline, &nonces),
        };
        let written = write_message(&mut stream, answer.map(<[u8; 32]>::from).as_flattened()).await;
        result.and(written).map(|()| stream)
    }

    fn create_refusal(&self, restore_timeline: u64, nonces: &[Nonce; 2]) -> [blake3::Hash; 2] {
        let mut restore = [0; 32];
        restore[..8].copy_from_slice(&restore_timeline.to_le_bytes());
        let key = blake3::derive_key("cdg peer refusal v1", &self.cluster_id.0);
        let mac = blake3::Hasher::new_keyed(&key)
            .update(nonces.as_flattened())
            .update(&self.tls_binding)
            .update(&restore)
            .finalize();
        [mac, restore.into()]
    }

    fn compute_proofs(&self, role: &str, nonces: &[Nonce; 2]) -> [blake3::Hash; 2] {
        self.secrets.derive_handshake_keys().map(|key| {
            blake3::Hasher::new_keyed(&key)
                .update(nonces.as_flattened())
                .update(&self.acceptor_id.to_le_bytes())
                .update(&self.tls_binding)
                .update(role.as_bytes())
                .finalize()
        })
    }
}

fn export_tls_binding<Side>(connection: &ConnectionCommon<Side>) -> io::Result<[u8; 32]> {
    connection
        .export_keying_material([0; 32], b"EXPORTER-Channel-Binding", None)
        .map_err(io::Error::other)
}

async fn read_proofs(stream: &mut Stream) -> io::Result<[blake3::Hash; 2]> {
    Ok([read_array(stream).await?, read_array(stream).await?].map(blake3::Hash::from_bytes))
}

fn verify_proofs(proofs: [blake3::Hash; 2], expected: [blake3::Hash; 2]) -> io::Result<()> {
    // `blake3::Hash` compares in constant time.
    if proofs.iter().any(|proof| expected.contains(proof)) {
        return Ok(());
    }
    Err(io::Error::other(
        "the peer has another cluster_secret or expects another node_id",
    ))
}

async fn read_array<const N: usize>(stream: &mut Stream) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    stream.read_exact(&mut bytes).await?;
    Ok(bytes)
}

async fn write_message(stream: &mut Stream, bytes: &[u8]) -> io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
}

#[cfg(test)]
mod tests {
    use cdg_wire::timeline::create_timeline;

    use super::*;
    use crate::secret::ClusterSecret;

    async fn run_handshake(
        dialer: &HandshakeTranscript<'_>,
        acceptor: &HandshakeTranscript<'_>,
    ) -> [bool; 2] {
        let (near, far) = tokio::io::duplex(1024);
        let results = tokio::join!(
            dialer.run_dialer(Box::new(near)),
            acceptor.run_acceptor(Box::new(far))
        );
        [results.0.is_ok(), results.1.is_ok()]
    }

    #[tokio::test]
    async fn peer_of_an_earlier_release_is_told_to_upgrade() {
        for magic in EARLIER_MAGICS {
            let (mut near, far) = tokio::io::duplex(1024);
            near.write_all(&magic).await.unwrap();
            let session = HandshakeTranscript {
                cluster_id: ClusterId([1; 16]),
                restore_timeline: 0,
                secrets: &ClusterSecret::generate().into(),
                acceptor_id: 1,
                tls_binding: [0; 32],
            };
            let error = session.run_acceptor(Box::new(far)).await.err().unwrap();
            assert!(error.to_string().contains("upgrade"), "{error}");
        }
    }

    #[tokio::test]
    async fn only_a_later_restore_of_the_same_cluster_is_a_successor() {
        let first = create_timeline([0], 0, 0);
        let second = create_timeline([first], 0, 0);
        let [secret, other_secret] = [(); 2].map(|()| ClusterSecret::generate().into());
        let dialer = HandshakeTranscript {
            cluster_id: ClusterId([1; 16]),
            restore_timeline: first,
            secrets: &secret,
            acceptor_id: 1,
            tls_binding: [0; 32],
        };
        for (id, restore_timeline, is_successor) in [
            (1, second, true),
            (1, first, false),
            (1, 0, false),
            (2, second, false),
        ] {
            let acceptor = HandshakeTranscript {
                cluster_id: ClusterId([id; 16]),
                restore_timeline,
                secrets: &other_secret,
                acceptor_id: 2,
                ..dialer
            };
            let (near, far) = tokio::io::duplex(1024);
            let (result, _) = tokio::join!(
                dialer.run_dialer(Box::new(near)),
                acceptor.run_acceptor(Box::new(far))
            );
            let error = result.err().unwrap();
            assert_eq!(error.downcast::<SuccessorError>().is_ok(), is_successor);
        }
    }

    #[tokio::test]
    async fn handshake_requires_equal_secret_node_id_and_tls_session() {
        let [secret, other_secret] = [(); 2].map(|()| ClusterSecret::generate().into());
        let acceptor = HandshakeTranscript {
            cluster_id: ClusterId([1; 16]),
            restore_timeline: 0,
            secrets: &secret,
            acceptor_id: 1,
            tls_binding: [1; 32],
        };
        assert_eq!(run_handshake(&acceptor, &acceptor).await, [true; 2]);
        for dialer in [
            HandshakeTranscript {
                secrets: &other_secret,
                ..acceptor
            },
            HandshakeTranscript {
                acceptor_id: 2,
                ..acceptor
            },
            HandshakeTranscript {
                tls_binding: [2; 32],
                ..acceptor
            },
        ] {
            assert_eq!(run_handshake(&dialer, &acceptor).await, [false; 2]);
        }
    }
}
