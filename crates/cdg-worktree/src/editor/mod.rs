//! Turns an editor's changes into evidence for the recorder.
//!
//! Edits still come from the disk. After each change, a buffer writes which changes separate the saved
//! text from its own, with the hashes of both. If the recorder later finds exactly that change on
//! disk, it uses these changes instead of a diff.

mod buffer;
mod evidence;
mod held_lines;
pub(crate) mod keystrokes;

pub use buffer::EditorBuffer;
pub(crate) use evidence::apply_evidence;
pub use held_lines::HeldLines;
