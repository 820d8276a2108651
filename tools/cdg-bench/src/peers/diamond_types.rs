//! diamond-types 1.0, on sequential traces only: on concurrent ones that release is far slower
//! than its unreleased successor, so a comparison would mislead.

use anyhow::{Result, ensure};
use bytes::Bytes;
use cdg_delta::Operation;
use diamond_types::list::OpLog;
use diamond_types::list::encoding::ENCODE_FULL;

use crate::edits::Edits;

pub fn encode_log(edits: &Edits) -> Result<Vec<Bytes>> {
    let is_sequential = edits
        .history
        .windows(2)
        .all(|pair| *pair[1].header.parents == [pair[0].header.get_last_id()]);
    ensure!(
        is_sequential && edits.backlogs.is_empty(),
        "diamond-types is compared only on a sequential --trace"
    );
    let mut log = OpLog::new();
    let agent = log.get_or_create_agent_id("0");
    let runs = edits
        .history
        .iter()
        .filter(|run| matches!(run.header.operation, Operation::Splices { .. }));
    for splice in runs.flat_map(|run| run.body.list_splices()) {
        let offset = splice.offset as usize;
        if splice.delete_count > 0 {
            log.add_delete_without_content(agent, offset..offset + splice.delete_count as usize);
        }
        if !splice.text.is_empty() {
            log.add_insert(agent, offset, splice.text);
        }
    }
    Ok(vec![log.encode(ENCODE_FULL).into()])
}

pub fn merge_logs(input: &[Bytes]) -> Result<Vec<String>> {
    let log = Box::leak(Box::new(OpLog::new()));
    for bytes in input {
        log.decode_and_add(bytes)?;
    }
    let branch = Box::leak(Box::new(log.checkout_tip()));
    let text = branch.content().to_string();
    let agent = log.get_or_create_agent_id("editor");
    branch.insert(log, agent, 0, "x");
    Ok(vec![text])
}
