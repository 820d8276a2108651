//! A program that reports its own events, and has neither settings nor a transcript that cdg knows.

use std::path::Path;
use std::time::SystemTime;

use super::adapter::{AgentAdapter, Behavior, Installation, ProjectSource};
use super::records::Record;

pub struct Generic;

impl AgentAdapter for Generic {
    fn get_name(&self) -> &'static str {
        "generic"
    }

    fn get_installation(&self) -> Option<&'static Installation> {
        None
    }

    fn get_behavior(&self) -> &'static Behavior {
        &Behavior {
            project_source: ProjectSource::CurrentDirectory,
            continued_end_reasons: &[],
            queues_prompts: false,
            has_internal_subagents: false,
            has_independent_subagents: false,
            serializes_writing_calls: false,
            detaches_commands: false,
        }
    }

    fn has_payload_field(&self, _name: &str) -> bool {
        false
    }

    fn has_tool_name(&self, _name: &str) -> bool {
        true
    }

    fn parse_record(&self, _kind: &str, _line: &[u8]) -> Option<Record> {
        Some(Record::Skipped)
    }

    fn find_last_session(
        &self,
        _: &Path,
        _: &Path,
        _: SystemTime,
        _: &dyn Fn(&Path) -> bool,
    ) -> Option<String> {
        None
    }
}
