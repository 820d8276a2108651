//! Global identifiers, equal on every replica.

use std::fmt;
use std::str::FromStr;

/// One writer process on one branch. Random, and never reloaded from disk.
#[derive(
    Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub struct ActorId(pub u64);

/// The ID of a delta. Its string form has a fixed width, so both forms sort alike.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DeltaId {
    pub actor: ActorId,
    /// The number of deltas that `actor` created before this one.
    pub sequence: u32,
}

#[derive(Debug, thiserror::Error)]
#[error("invalid delta ID {0:?}: expected 16 hexadecimal digits, '-' and 8 hexadecimal digits")]
pub struct ParseIdError(String);

impl DeltaId {
    #[inline]
    pub const fn new(actor: ActorId, sequence: u32) -> Self {
        Self { actor, sequence }
    }

    /// Returns the ID that is `count` deltas later in the same actor's sequence.
    #[must_use]
    #[inline]
    pub const fn advance_by(self, count: u32) -> Self {
        Self::new(self.actor, self.sequence + count)
    }
}

impl fmt::Display for ActorId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl fmt::Debug for ActorId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:x}", self.0)
    }
}

impl fmt::Display for DeltaId {
    // Blame prints millions of IDs, and padded integer formatting is several times slower.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let get_digit = |value: u64| b"0123456789abcdef"[value as usize & 15];
        let digits: [u8; 25] = std::array::from_fn(|index| match index {
            0..16 => get_digit(self.actor.0 >> (60 - 4 * index)),
            16 => b'-',
            _ => get_digit(u64::from(self.sequence) >> (96 - 4 * index)),
        });
        formatter.write_str(str::from_utf8(&digits).expect("digits are ASCII"))
    }
}

impl fmt::Debug for DeltaId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}:{}", self.actor, self.sequence)
    }
}

impl FromStr for DeltaId {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, ParseIdError> {
        let parse_digits = |digits: &str, width: usize| {
            let is_digit = |byte: u8| matches!(byte, b'0'..=b'9' | b'a'..=b'f');
            let is_canonical = digits.len() == width && digits.bytes().all(is_digit);
            u64::from_str_radix(digits, 16)
                .ok()
                .filter(|_| is_canonical)
        };
        text.split_once('-')
            .and_then(|(actor, sequence)| parse_digits(actor, 16).zip(parse_digits(sequence, 8)))
            .map(|(actor, sequence)| Self::new(ActorId(actor), sequence as u32))
            .ok_or_else(|| ParseIdError(text.chars().take(64).collect()))
    }
}

impl serde::Serialize for DeltaId {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if !serializer.is_human_readable() {
            return (self.actor, self.sequence).serialize(serializer);
        }
        serializer.collect_str(self)
    }
}

impl<'de> serde::Deserialize<'de> for DeltaId {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            let (actor, sequence) = serde::Deserialize::deserialize(deserializer)?;
            return Ok(Self::new(actor, sequence));
        }
        let text = String::deserialize(deserializer)?;
        text.parse().map_err(serde::de::Error::custom)
    }
}
