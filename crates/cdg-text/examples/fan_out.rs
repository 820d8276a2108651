//! Compares the bytes and the replica time of four fan-out designs on a `cdg-bench storm` input.

use std::collections::BTreeMap;
use std::time::Instant;

use bytes::Bytes;
use cdg_delta::binary::Reader;
use cdg_delta::{Chunk, Operation};
use cdg_graph::Graph;
use cdg_text::{SpliceRun, Weave};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let input = Bytes::from(std::fs::read(
        std::env::args().nth(1).ok_or("expected an input file")?,
    )?);
    let mut reader = Reader::new(&input);
    let (_, chunk_counts): (serde_json::Value, Vec<usize>) =
        serde_json::from_slice(reader.read_bytes()?)?;
    let mut graph = Graph::default();
    let mut files = BTreeMap::<_, [Vec<SpliceRun>; 2]>::new();
    for index in 0..chunk_counts.iter().sum() {
        for run in Chunk::from_bytes(input.slice_ref(reader.read_bytes()?))?.decode_runs()? {
            graph.add_run(
                run.header.id,
                run.header.get_delta_count(),
                &run.header.parents,
            )?;
            if let Operation::Splices { file, count } = run.header.operation {
                files.entry(file).or_default()[usize::from(index >= chunk_counts[0])].push(
                    SpliceRun {
                        id: run.header.id,
                        count,
                        body: run.body,
                    },
                );
            }
        }
    }
    let clock = graph.get_clock(&graph.get_frontier())?;
    let mut totals = BTreeMap::<_, (usize, f64, f64)>::new();
    for [history, backlog] in files.values() {
        let mut weave = Weave::new("");
        weave.merge_runs(&graph, history);
        let base = weave.encode_snapshot();
        let mut expected = None;
        for design in ["deltas", "resolved", "snapshot", "view"] {
            let start = Instant::now();
            let mut host = Weave::decode_snapshot(base.clone())?;
            host.merge_runs(&graph, backlog);
            // Resolved points are valid only if no run was merged in place.
            let is_bulk = host.count_tree_stamps() == {
                weave = Weave::decode_snapshot(base.clone())?;
                weave.diff_versions(&graph, Default::default(), Default::default());
                weave.count_tree_stamps()
            };
            let shipped = match design {
                "resolved" if is_bulk => host.encode_resolved_forks(),
                "snapshot" => Some(host.encode_snapshot()),
                "view" => Some(host.encode_view(&graph, clock)),
                _ => None,
            };
            let total = totals.entry(design).or_default();
            total.0 += shipped
                .iter()
                .flatten()
                .filter(|block| !base.contains(block))
                .map(Bytes::len)
                .sum::<usize>();
            total.1 += start.elapsed().as_secs_f64();

            let start = Instant::now();
            let mut replica = Weave::decode_snapshot(base.clone())?;
            match (design, shipped) {
                (_, None) => replica.merge_runs(&graph, backlog),
                ("resolved", Some(blocks)) => replica
                    .add_resolved_forks(blocks)
                    .ok_or("malformed forks")?,
                (_, Some(blocks)) => replica = Weave::decode_snapshot(blocks)?,
            }
            let mut digest = 0u64;
            replica.visit_spans(&graph, clock, 0..u32::MAX, |span| {
                digest = digest.wrapping_add(
                    span.origin
                        .map_or(0, |id| id.actor.0)
                        .wrapping_mul(span.length.into()),
                )
            });
            let result = (replica.read_text(&graph, clock), digest);
            total.2 += start.elapsed().as_secs_f64();
            assert!(
                *expected.get_or_insert_with(|| result.clone()) == result,
                "{design} differs"
            );
        }
    }
    println!("design: (extra bytes, host seconds, replica seconds) {totals:.2?}");
    Ok(())
}
