//! Short hashes for IDs and file names.

use cdg_delta::BlobId;

pub fn compute_digest(text: &str) -> String {
    BlobId::compute(text.as_bytes()).to_string()[..16].to_owned()
}
