//! The holds of one directory. Its disk shows each of them on top of the base.
//!
//! | Module | Job |
//! | --- | --- |
//! | `candidates` | restates a save as a change of the base |
//! | `gate` | splits that change into a published and a held part |
//! | `reformatting` | exempts the received changes that a formatter has seen |
//! | `causes` | keeps the cause of each hunk in both parts |
//! | `branches` | opens, supersedes and ends held branches |
//! | `remainders` | finds what the branch has inserted into lines that a hold deletes |
//! | `continuation` | keeps held files and text when their hold is superseded |
//! | `checkout` | selects the holds that a checkout shows |

mod announcements;
mod branches;
mod candidates;
mod causes;
mod checkout;
mod continuation;
mod gate;
mod paths;
mod reformatting;
mod remainders;

pub(super) use candidates::list_candidates;
pub use checkout::ACCEPTED_BRANCH_PREFIX;
pub(super) use gate::{Reason, ScanFacts};
