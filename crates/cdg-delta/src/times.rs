//! The times of deltas.
//!
//! A header has the time of its run's first delta. The body has those of the others, in the first of
//! these forms that can hold them, so that equal times have equal bytes:
//!
//! ```text
//! times = (empty)                                       all equal to the first
//!       | 0 (varint(2 * gap + has_step) [signed(step)])*  `gap` deltas on, `step` or 1 seconds later
//!       | 1 varint(milliseconds)*                       the wrapping difference for each delta
//! ```

use crate::DecodeError;
use crate::binary::{Reader, write_signed, write_varint};

const SPARSE_SECONDS: u8 = 0;
const DENSE_MILLISECONDS: u8 = 1;

/// Encodes the times of a run's deltas, given the time of each.
pub(crate) fn encode_times(times_ms: &[u64]) -> Vec<u8> {
    let differences = || {
        times_ms
            .windows(2)
            .map(|pair| pair[1].wrapping_sub(pair[0]) as i64)
    };
    if differences().all(|difference| difference == 0) {
        return Vec::new();
    }
    if differences().any(|difference| difference % 1000 != 0) {
        let mut output = vec![DENSE_MILLISECONDS];
        differences().for_each(|difference| write_varint(&mut output, difference as u64));
        return output;
    }
    let (mut output, mut gap) = (vec![SPARSE_SECONDS], 0);
    for step in differences().map(|difference| difference / 1000) {
        if step == 0 {
            gap += 1;
            continue;
        }
        write_varint(
            &mut output,
            2 * std::mem::take(&mut gap) + u64::from(step != 1),
        );
        if step != 1 {
            write_signed(&mut output, step);
        }
    }
    output
}

/// Lists the time of each delta of a run. After the end of `times`, the last time repeats for ever.
pub(crate) fn decode_times(first_time_ms: u64, times: &[u8]) -> impl Iterator<Item = u64> + '_ {
    let mut reader = Reader::new(times);
    let is_dense = reader.read_u8() == Ok(DENSE_MILLISECONDS);
    // The deltas that are left before the next step, and that step in seconds.
    let mut pending_step = None;
    std::iter::successors(Some(first_time_ms), move |&time_ms| {
        if is_dense {
            return Some(time_ms.wrapping_add(reader.take_varint().unwrap_or(0)));
        }
        let mut read_step = || {
            let code = reader.take_varint()?;
            Some((
                code / 2,
                if code % 2 == 1 {
                    reader.take_signed()?
                } else {
                    1
                },
            ))
        };
        let step = match pending_step.take().or_else(&mut read_step) {
            Some((0, step)) => step,
            later_step => {
                pending_step = later_step.map(|(gap, step)| (gap - 1, step));
                0
            }
        };
        Some(time_ms.wrapping_add_signed(step.wrapping_mul(1000)))
    })
}

/// Writes `signed(2 * seconds)`, `signed(2 * milliseconds + 1)`, or `signed(1) signed(milliseconds)`
/// for a difference too large to be doubled.
pub(crate) fn write_time(output: &mut Vec<u8>, previous_ms: u64, time_ms: u64) {
    let difference = time_ms.wrapping_sub(previous_ms) as i64;
    if difference % 1000 == 0 {
        write_signed(output, difference / 1000 * 2);
    } else if let Some(doubled) = difference.checked_mul(2) {
        write_signed(output, doubled + 1);
    } else {
        write_signed(output, 1);
        write_signed(output, difference);
    }
}

pub(crate) fn read_time(reader: &mut Reader<'_>, previous_ms: u64) -> Result<u64, DecodeError> {
    let difference = match reader.read_signed()? {
        1 => reader.read_signed()?,
        code if code & 1 == 1 => code >> 1,
        code => (code >> 1).wrapping_mul(1000),
    };
    Ok(previous_ms.wrapping_add_signed(difference))
}
