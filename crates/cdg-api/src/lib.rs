//! The operations that combine a working directory, git and the cluster: blame, history, patches and
//! redaction. They return values and print nothing, so that every front end can share them.

pub mod blame;
pub mod download_only_store;
pub mod history;
pub mod links;
pub mod locations;
pub mod message_threads;
pub mod messages;
pub mod patch;
pub mod redaction;
pub mod revisions;
pub mod transcripts;

/// Receives a line of text for the user that is not part of a result. It may quote other people's
/// text, which the front end must escape.
pub type NoticeHandler<'a> = &'a dyn Fn(&str);
