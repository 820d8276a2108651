//! Head views: one merge of a thread's large files, for many replicas to read before their own.

mod builder;
mod format;
mod state;
mod usage;

pub use self::builder::HeadViewBuilder;
pub use self::format::{ENGINE_VERSION, HeadView, HeadViewKey};
pub use self::state::HeadViewStatus;
pub(crate) use self::state::HeadViewUsage;
