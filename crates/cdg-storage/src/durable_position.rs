//! The progress of one data directory, by which an older copy of it is recognized.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DurablePosition {
    /// The number of the first log file after the checkpoint.
    pub checkpoint_number: u64,
    pub log_file_number: u64,
    pub log_offset: u64,
}

impl DurablePosition {
    /// Whether a directory at this position has all that the same directory had at `earlier`.
    pub fn includes(self, earlier: Self) -> bool {
        self.checkpoint_number >= earlier.checkpoint_number
            && (self.log_file_number, self.log_offset)
                >= (earlier.log_file_number, earlier.log_offset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn log_and_checkpoint_must_both_be_current() {
        let create_position = |checkpoint_number, log_file_number, log_offset| DurablePosition {
            checkpoint_number,
            log_file_number,
            log_offset,
        };
        let marked = create_position(2, 3, 100);
        assert!(marked.includes(marked));
        assert!(create_position(2, 4, 20).includes(marked));
        assert!(!create_position(2, 3, 99).includes(marked));
        assert!(!create_position(1, 4, 200).includes(marked));
    }
}
