//! What a viewer can consult about text that was written outside the open thread.

use std::ops::Range;

use cdg_client::{Document, TracedSpan};
use cdg_graph::DeltaId;
use cdg_index::{Answer, CharacterLink, Coverage, Query};

use crate::WebError;
use crate::import_links::link_imported_text;

/// Traces an offset and a length in a file, and continues through imported text into earlier threads.
pub type ImportTracer = Box<
    dyn Fn(&mut Document, &[DeltaId], &str, u64, u64) -> Result<Vec<TracedSpan>, WebError> + Send,
>;
type ThreadPredicate = Box<dyn Fn(&str) -> bool + Send>;
/// An error becomes a warning beside the origin that the thread itself knows.
pub type IndexResult<T> = Result<T, Box<dyn std::error::Error>>;

#[derive(Default)]
pub struct OriginSources {
    pub import_tracer: Option<ImportTracer>,
    pub index: Option<Box<dyn ProjectIndex>>,
    /// Set if the viewer serves only some threads. The messages of the others come from `index`.
    pub has_thread: Option<ThreadPredicate>,
}

/// The edits that may have written the character at `offset`. Several `links` fit equally well.
#[derive(Default)]
pub struct GitTextLinks {
    pub offset: u64,
    pub links: Vec<CharacterLink>,
    pub coverage: Coverage,
}

pub trait ProjectIndex: Send {
    fn run_query(&self, query: &Query) -> IndexResult<Answer>;

    /// Links the newest character in `range`, which has text from git. The default needs no git history.
    fn link_git_text(
        &self,
        document: &mut Document,
        version: &[DeltaId],
        path: &str,
        range: Range<u64>,
    ) -> IndexResult<GitTextLinks> {
        link_imported_text(self, document, version, path, range)
    }
}
