//! Compares one snapshot for each file with a series, on the history of a `cdg-bench storm` input.

use std::collections::{BTreeMap, HashSet};
use std::time::{Duration, Instant};

use bytes::Bytes;
use cdg_delta::binary::Reader;
use cdg_delta::{Chunk, Operation};
use cdg_graph::Graph;
use cdg_text::{SpliceRun, Weave};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let input = Bytes::from(std::fs::read(
        std::env::args().nth(1).ok_or("expected an input file")?,
    )?);
    let mut reader = Reader::new(&input);
    reader.read_bytes()?;
    let (mut graph, mut files, mut version) =
        (Graph::default(), BTreeMap::<_, Vec<_>>::new(), None);
    while graph.get_delta_count() < 5_000_000 {
        for run in Chunk::from_bytes(input.slice_ref(reader.read_bytes()?))?.decode_runs()? {
            let (id, position) = (run.header.id, graph.get_delta_count());
            graph.add_run(id, run.header.get_delta_count(), &run.header.parents)?;
            if let Operation::Splices { file, count } = run.header.operation {
                files.entry(file).or_default().push((
                    position,
                    SpliceRun {
                        id,
                        count,
                        body: run.body,
                    },
                ));
                version = Some(id).filter(|_| position < 2_950_000).or(version);
            }
        }
    }
    let clock = graph.get_clock(version.as_slice())?;
    for spacing in [100_000, 500_000, 10_000_000] {
        let (mut blocks, mut unshared_bytes, mut open_time) = (HashSet::new(), 0, Duration::ZERO);
        for runs in files.values() {
            let (mut weave, mut snapshot) = (Weave::new(""), Weave::new("").encode_snapshot());
            for interval in runs.chunk_by(|left, right| left.0 / spacing == right.0 / spacing) {
                weave.merge_runs(
                    &graph,
                    &Vec::from_iter(interval.iter().map(|(_, run)| run.clone())),
                );
                let encoded = weave.encode_snapshot();
                unshared_bytes += encoded.iter().map(Bytes::len).sum::<usize>();
                blocks.extend(encoded.iter().cloned());
                if interval[0].0 / spacing < (2_950_000 / spacing).max(1) {
                    snapshot = encoded;
                }
            }
            let included: Vec<_> = runs
                .iter()
                .map(|(_, run)| run.clone())
                .filter(|run| graph.includes(clock, run.id))
                .collect();
            let mut times = Vec::new();
            for _ in 0..3 {
                let start = Instant::now();
                let mut opened = Weave::decode_snapshot(snapshot.clone())?;
                opened.merge_runs(&graph, &included);
                let text = opened.read_text(&graph, clock);
                times.push(start.elapsed());
                assert!(text == weave.read_text(&graph, clock));
            }
            open_time += times.into_iter().min().unwrap_or_default();
        }
        println!(
            "spacing {spacing}: {unshared_bytes} B, {} B shared, open {open_time:.0?}",
            blocks.iter().map(Bytes::len).sum::<usize>()
        );
    }
    Ok(())
}
