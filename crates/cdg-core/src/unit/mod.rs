//! Conversion between the callers' offset units and the Unicode scalar values that deltas count.

mod cache;
mod kinds;
mod offset_map;
mod widths;

pub(crate) use self::cache::OffsetCache;
pub use self::kinds::Unit;
pub(crate) use self::offset_map::OffsetMap;
