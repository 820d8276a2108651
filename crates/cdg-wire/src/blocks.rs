//! Blocks: encrypted parts of a download, which are named by hash and so may come from any source.
//!
//! ```text
//! reference = id key varint(byte_count) route
//! route     = count address*
//! address   = (4 ip{4} | 6 ip{16}) port
//! ```
//!
//! A block's ID is the BLAKE3 hash of its ciphertext. Only an authorized session learns the ID and the
//! key, so a cache can verify a block, and can neither read nor change it.

use std::fmt;
use std::net::{IpAddr, SocketAddr};

use bytes::{Bytes, BytesMut};
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_varint};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};

use crate::write_list;

/// The largest plaintext of a block.
pub const MAX_BLOCK_BYTES: usize = 1 << 20;
/// What the ciphertext has beyond the plaintext.
pub const BLOCK_TAG_BYTES: usize = 16;
/// The most caches in one route.
pub const MAX_ROUTE_LENGTH: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockId(pub [u8; 32]);

/// It depends on the whole plaintext, so it never encrypts a second one and needs no nonce.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockKey([u8; 32]);

impl fmt::Debug for BlockKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("BlockKey")
    }
}

impl BlockKey {
    fn create_cipher(&self) -> (LessSafeKey, Nonce) {
        let key = UnboundKey::new(&AES_256_GCM, &self.0).expect("the key has 32 bytes");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12]))
    }
}

/// A ciphertext with its hash. No value of this type has a wrong ID.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SealedBlock {
    id: BlockId,
    ciphertext: Bytes,
}

impl SealedBlock {
    pub fn from_ciphertext(ciphertext: Bytes) -> Self {
        let id = BlockId(blake3::hash(&ciphertext).into());
        Self { id, ciphertext }
    }

    /// Encrypts `plaintext`. Equal arguments give an equal block, on every node.
    pub fn seal_plaintext(secret: &[u8; 32], context: &[u8], plaintext: &[u8]) -> (Self, BlockKey) {
        let mut hasher = blake3::Hasher::new_derive_key("cdg block context");
        let context_key = hasher.update(secret).update(context).finalize();
        let key = BlockKey(blake3::keyed_hash(context_key.as_bytes(), plaintext).into());
        let mut buffer = Vec::with_capacity(plaintext.len() + BLOCK_TAG_BYTES);
        buffer.extend_from_slice(plaintext);
        let (cipher, nonce) = key.create_cipher();
        (cipher.seal_in_place_append_tag(nonce, Aad::empty(), &mut buffer))
            .expect("a block is within the size limit of AES-GCM");
        (Self::from_ciphertext(buffer.into()), key)
    }

    pub fn get_id(&self) -> BlockId {
        self.id
    }

    pub fn get_ciphertext(&self) -> &Bytes {
        &self.ciphertext
    }

    /// Decrypts in place, unless the ciphertext is shared.
    pub fn into_plaintext(self, key: &BlockKey) -> Result<Bytes, DecodeError> {
        let (mut buffer, (cipher, nonce)) = (BytesMut::from(self.ciphertext), key.create_cipher());
        let byte_count = (cipher.open_in_place(nonce, Aad::empty(), &mut buffer))
            .map_err(|_| DecodeError::Invalid("the key of a block does not decrypt it"))?
            .len();
        buffer.truncate(byte_count);
        Ok(buffer.freeze())
    }
}

/// The caches from which a cache should get a block: its parent in the block's tree, then that one's
/// ancestors. If it is empty, the cache is the root, and one of its replicas supplies the block.
pub type BlockRoute = Vec<SocketAddr>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockReference {
    pub id: BlockId,
    pub key: BlockKey,
    /// The size of the plaintext.
    pub byte_count: u32,
    pub route: BlockRoute,
}

impl BlockReference {
    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.id.0);
        output.extend_from_slice(&self.key.0);
        write_varint(output, self.byte_count.into());
        write_route(output, &self.route);
    }

    pub(crate) fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            id: BlockId(reader.read_array()?),
            key: BlockKey(reader.read_array()?),
            byte_count: reader.read_u32()?,
            route: read_route(reader)?,
        })
    }
}

/// What a cache tells its replicas, and they tell the host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CacheIdentity {
    /// The caches of one group fetch from each other.
    pub group: u64,
    /// Where the group's other caches reach this one.
    pub address: SocketAddr,
}

impl CacheIdentity {
    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.group.to_le_bytes());
        write_address(output, &self.address);
    }

    pub(crate) fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            group: u64::from_le_bytes(reader.read_array()?),
            address: read_address(reader)?,
        })
    }
}

pub(crate) fn write_route(output: &mut Vec<u8>, route: &[SocketAddr]) {
    write_list(output, route, write_address);
}

pub(crate) fn read_route(reader: &mut Reader<'_>) -> Result<BlockRoute, DecodeError> {
    reader.read_list("route length", MAX_ROUTE_LENGTH, read_address)
}

fn write_address(output: &mut Vec<u8>, address: &SocketAddr) {
    match address.ip() {
        IpAddr::V4(ip) => output.extend([4].into_iter().chain(ip.octets())),
        IpAddr::V6(ip) => output.extend([6].into_iter().chain(ip.octets())),
    }
    output.extend_from_slice(&address.port().to_le_bytes());
}

fn read_address(reader: &mut Reader<'_>) -> Result<SocketAddr, DecodeError> {
    let ip = match reader.read_u8()? {
        4 => IpAddr::from(reader.read_array::<4>()?),
        6 => IpAddr::from(reader.read_array::<16>()?),
        _ => return Err(DecodeError::Invalid("unknown address family")),
    };
    let port = u16::from_le_bytes(reader.read_array()?);
    Ok(SocketAddr::new(ip, port))
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLAINTEXT: &[u8] = b"the text of a message";

    #[test]
    fn block_hides_its_plaintext_and_opens_only_with_its_key() {
        let (block, key) = SealedBlock::seal_plaintext(&[1; 32], b"thread", PLAINTEXT);
        let (_, other_key) = SealedBlock::seal_plaintext(&[1; 32], b"thread", b"other text");
        assert!(
            !block
                .get_ciphertext()
                .windows(4)
                .any(|part| part == b"text")
        );
        assert!(block.clone().into_plaintext(&other_key).is_err());
        assert_eq!(block.into_plaintext(&key).unwrap(), PLAINTEXT);
    }

    #[test]
    fn id_depends_on_the_secret_the_context_and_the_plaintext() {
        let compute_id = |secret, context: &[u8], plaintext| {
            let (block, _) = SealedBlock::seal_plaintext(&[secret; 32], context, plaintext);
            block.get_id()
        };
        let id = compute_id(1, b"thread", PLAINTEXT);
        assert_eq!(id, compute_id(1, b"thread", PLAINTEXT));
        assert_ne!(id, compute_id(2, b"thread", PLAINTEXT));
        assert_ne!(id, compute_id(1, b"other", PLAINTEXT));
        assert_ne!(id, compute_id(1, b"thread", b"other text"));
    }
}
