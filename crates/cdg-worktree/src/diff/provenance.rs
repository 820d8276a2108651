//! Reads a base text in the form in which the gate compares it.

use cdg_client::Document;
use cdg_core::TextFragment;
use cdg_gate::{Provenance, Segment};
use cdg_graph::DeltaId;

use crate::error::Result;

/// Lists the segments of the text file at `path` in `version`, tombstones included.
pub fn read_segments(
    document: &mut Document,
    version: &[DeltaId],
    path: &str,
    is_received: impl Fn(DeltaId) -> bool,
) -> Result<Vec<Segment>> {
    let convert_flag = |is_received| match is_received {
        true => Provenance::Received,
        false => Provenance::Local,
    };
    let convert_fragment = |fragment: TextFragment| Segment {
        text: fragment.text,
        insertion: convert_flag(fragment.has_selected_insertion),
        deletion: fragment.has_selected_deletion.map(convert_flag),
    };
    let fragments = document.list_text_fragments(version, path, is_received)?;
    Ok(fragments.into_iter().map(convert_fragment).collect())
}
