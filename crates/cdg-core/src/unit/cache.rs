//! Keeps the offset map of a large file up to date, so that a call does not scan the whole text.

use cdg_graph::{Clock, Graph};
use cdg_text::{DamagedSnapshot, Weave};

use super::Unit;
use super::offset_map::OffsetMap;

/// Scanning a shorter text costs about as much as a difference between two versions.
const MIN_CACHED_SCALAR_COUNT: u64 = 4096;

/// The last map that was requested for one weave, with its version.
#[derive(Default)]
pub(crate) struct OffsetCache(Option<(Clock, OffsetMap)>);

impl OffsetCache {
    pub fn get_map(
        &mut self,
        weave: &mut Weave,
        graph: &Graph,
        clock: Clock,
        unit: Unit,
    ) -> Result<OffsetMap, DamagedSnapshot> {
        let mut reader = weave.create_view_reader(graph, clock)?;
        if unit == Unit::Scalar {
            return reader.get_length().map(OffsetMap::from_scalar_count);
        }
        // A cached map would outlive a view that turns out to be wrong.
        if reader.has_view() {
            return Ok(OffsetMap::from_text(&reader.read_text()?, unit));
        }
        let map = match self.0.take().filter(|(_, map)| map.unit == unit) {
            Some((cached_clock, map)) if cached_clock == clock => map,
            Some((cached_clock, mut map)) => {
                for change in weave.diff_versions(graph, cached_clock, clock)? {
                    let range = change.offset..change.offset + change.delete_count;
                    map.apply_splice(range, &change.text);
                }
                map
            }
            None => OffsetMap::from_text(&weave.read_text(graph, clock)?, unit),
        };
        self.0 = (map.get_scalar_count() >= MIN_CACHED_SCALAR_COUNT).then(|| (clock, map.clone()));
        Ok(map)
    }
}
