//! What a viewer can consult about text that was written outside the open thread.

use cdg_client::{Document, TracedSpan};
use cdg_graph::DeltaId;

use crate::WebError;
use crate::import_links::ProjectIndex;

/// Traces an offset and a length in a file, and continues through imported text into earlier threads.
pub type ImportTracer = Box<
    dyn Fn(&mut Document, &[DeltaId], &str, u64, u64) -> Result<Vec<TracedSpan>, WebError> + Send,
>;
type ThreadPredicate = Box<dyn Fn(&str) -> bool + Send>;

#[derive(Default)]
pub struct OriginSources {
    pub import_tracer: Option<ImportTracer>,
    pub index: Option<Box<dyn ProjectIndex>>,
    /// Set if the viewer serves only some threads. The messages of the others come from `index`.
    pub has_thread: Option<ThreadPredicate>,
}
