//! The parameters of a blame, apart from its location.

use crate::NoticeHandler;

#[derive(Clone, Copy)]
pub struct BlameOptions<'a> {
    /// `None` for the file on disk.
    pub revision: Option<&'a str>,
    /// The project whose threads wrote committed text. `None` for that of the thread or repository.
    pub project: Option<&'a str>,
    /// The base URL of the viewer in links.
    pub web_url: &'a str,
    /// Whether the blame of a thread's file has `spans` instead of `causes`.
    pub has_spans: bool,
    /// Receives each reason why the result may be incomplete.
    pub warn: NoticeHandler<'a>,
}
