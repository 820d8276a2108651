//! The name and the bytes of an object.
//!
//! ```text
//! object  = "cdgo" version:u8 segment*
//! segment = ciphertext tag
//! ```
//!
//! Each segment is the AES-256-GCM encryption of the next 2 MiB of chunks, under the key in the object's pointer.
//! Its nonce is its index, and its associated data are the header and the object's ID.

use std::ops::Range;

use cdg_host::archive::{ObjectName, ObjectPointer};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey};

const HEADER: &[u8] = b"cdgo\x01";
/// The plaintext that one request reads.
pub(super) const SEGMENT_BYTES: usize = 2 << 20;

#[derive(Debug, thiserror::Error)]
#[error("the content of object {0} does not match its pointer")]
pub(crate) struct DamagedObject(String);

impl DamagedObject {
    pub(super) fn new(pointer: &ObjectPointer) -> Self {
        Self(hex::encode(pointer.name.id))
    }
}

pub(super) fn get_segment_count(pointer: &ObjectPointer) -> usize {
    pointer.byte_count.div_ceil(SEGMENT_BYTES)
}

pub(crate) fn get_stored_bytes(pointer: &ObjectPointer) -> usize {
    HEADER.len() + pointer.byte_count + get_segment_count(pointer) * MAX_TAG_LEN
}

pub(super) fn get_segment_range(pointer: &ObjectPointer, index: usize) -> Range<usize> {
    let start = HEADER.len() + index * (SEGMENT_BYTES + MAX_TAG_LEN);
    start..get_stored_bytes(pointer).min(start + SEGMENT_BYTES + MAX_TAG_LEN)
}

fn create_cipher(pointer: &ObjectPointer, index: usize) -> (LessSafeKey, Nonce, Aad<Vec<u8>>) {
    let key = UnboundKey::new(&AES_256_GCM, &pointer.key).expect("the key has 32 bytes");
    let mut nonce = [0; NONCE_LEN];
    nonce[..8].copy_from_slice(&(index as u64).to_le_bytes());
    (
        LessSafeKey::new(key),
        Nonce::assume_unique_for_key(nonce),
        Aad::from([HEADER, &pointer.name.id].concat()),
    )
}

pub(super) fn encrypt_object(pointer: &ObjectPointer, plaintext: &[u8]) -> Vec<u8> {
    let mut object = Vec::with_capacity(get_stored_bytes(pointer));
    object.extend_from_slice(HEADER);
    for (index, segment) in plaintext.chunks(SEGMENT_BYTES).enumerate() {
        let (start, (key, nonce, data)) = (object.len(), create_cipher(pointer, index));
        object.extend_from_slice(segment);
        let tag = key.seal_in_place_separate_tag(nonce, data, &mut object[start..]);
        object.extend_from_slice(tag.expect("a segment is below the limit of GCM").as_ref());
    }
    object
}

pub(super) fn decrypt_segment(
    pointer: &ObjectPointer,
    index: usize,
    mut segment: Vec<u8>,
) -> Result<Vec<u8>, DamagedObject> {
    let (key, nonce, data) = create_cipher(pointer, index);
    let plaintext = key.open_in_place(nonce, data, &mut segment);
    let length =
        (plaintext.map(|plaintext| plaintext.len())).map_err(|_| DamagedObject::new(pointer))?;
    segment.truncate(length);
    Ok(segment)
}

pub(crate) fn verify_object(pointer: &ObjectPointer, object: &[u8]) -> Result<(), DamagedObject> {
    if !object.starts_with(HEADER) || object.len() != get_stored_bytes(pointer) {
        return Err(DamagedObject::new(pointer));
    }
    (0..get_segment_count(pointer)).try_for_each(|index| {
        let segment = object[get_segment_range(pointer, index)].to_vec();
        decrypt_segment(pointer, index, segment).map(drop)
    })
}

pub(super) fn parse_name(file_name: &str) -> Option<ObjectName> {
    let (term, id) = file_name.split_once('-')?;
    Some(ObjectName {
        term: term.parse().ok()?,
        id: hex::FromHex::from_hex(id).ok()?,
    })
}

#[cfg(test)]
mod tests {
    use cdg_host::archive::LogRange;

    use super::*;

    #[test]
    fn segments_decrypt_only_at_their_index_and_with_their_pointer() {
        for byte_count in [1, SEGMENT_BYTES, 2 * SEGMENT_BYTES + 1] {
            let plaintext = Vec::from_iter((0..byte_count).map(|index| (index % 251) as u8));
            let pointer = ObjectPointer {
                name: ObjectName {
                    term: 1,
                    id: [2; 16],
                },
                key: [3; 32],
                byte_count,
                range: LogRange::default(),
            };
            let mut object = encrypt_object(&pointer, &plaintext);
            verify_object(&pointer, &object).unwrap();
            for (index, expected) in plaintext.chunks(SEGMENT_BYTES).enumerate() {
                let segment = object[get_segment_range(&pointer, index)].to_vec();
                assert!(decrypt_segment(&pointer, index + 1, segment.clone()).is_err());
                assert!(decrypt_segment(&pointer, index, segment).unwrap() == expected);
            }
            let [mut other_key, mut other_id] = [pointer.clone(), pointer.clone()];
            (other_key.key[0], other_id.name.id[0]) = (0, 0);
            assert!(verify_object(&other_key, &object).is_err());
            assert!(verify_object(&other_id, &object).is_err());
            assert!(verify_object(&pointer, &object[..object.len() - 1]).is_err());
            *object.last_mut().unwrap() ^= 1;
            assert!(verify_object(&pointer, &object).is_err());
        }
    }
}
