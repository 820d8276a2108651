//! From a character, a line or a file to the messages that caused it.

mod committed;
mod git_history;
mod options;
mod results;
mod thread;

pub use committed::{CheckoutIndex, blame_in_clone, fetch_role_chains};
pub use git_history::GitCheckout;
pub use options::BlameOptions;
pub use results::*;
pub use thread::blame_in_thread;
