//! Ascending sequence numbers that stay in their checkpoint's encoding until they are used.
//!
//! A long agent thread has over a million messages, and most processes read those of a few actors.

use std::sync::OnceLock;

use cdg_delta::binary::{Reader, write_varint};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Default)]
pub(super) struct SequenceList {
    items: OnceLock<Vec<u32>>,
    /// The differences between the items, as varints. It is empty after a change.
    encoded: Box<[u8]>,
}

impl SequenceList {
    #[inline]
    pub fn as_slice(&self) -> &[u32] {
        self.items.get_or_init(|| {
            let (mut reader, mut item) = (Reader::new(&self.encoded), 0);
            let items = std::iter::from_fn(|| {
                item += reader.take_varint()? as u32;
                Some(item)
            });
            items.collect()
        })
    }

    /// Returns false if the list is still encoded.
    #[inline]
    pub fn ends_with(&self, sequence: u32) -> bool {
        (self.items.get()).is_some_and(|items| items.last() == Some(&sequence))
    }

    pub fn extend_from_slice(&mut self, sequences: &[u32]) {
        self.as_slice();
        self.encoded = Box::default();
        (self.items.get_mut().expect("the list is decoded")).extend_from_slice(sequences);
    }
}

impl Serialize for SequenceList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if !self.encoded.is_empty() {
            return serializer.serialize_bytes(&self.encoded);
        }
        let (mut encoded, mut previous) = (Vec::new(), 0);
        for &item in self.as_slice() {
            write_varint(
                &mut encoded,
                (item - std::mem::replace(&mut previous, item)).into(),
            );
        }
        serializer.serialize_bytes(&encoded)
    }
}

impl<'de> Deserialize<'de> for SequenceList {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self {
            items: OnceLock::new(),
            encoded: <&[u8]>::deserialize(deserializer)?.into(),
        })
    }
}
