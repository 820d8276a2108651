//! The input of a call that may hold a private file is not recorded.
