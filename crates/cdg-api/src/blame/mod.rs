//! From a character, a line or a file to the messages that caused it.

mod committed;
mod git_history;
mod options;
mod prompts;
mod results;
mod review;
mod thread;

pub use committed::{CheckoutIndex, blame_in_clone, fetch_role_chains, list_prompts_in_clone};
pub use git_history::GitCheckout;
pub use options::BlameOptions;
pub use prompts::PromptView;
pub use results::*;
pub use review::{FileReview, HunkPrompt, HunkReview, Review, review_commits};
pub use thread::{blame_in_thread, list_prompts_in_thread};
