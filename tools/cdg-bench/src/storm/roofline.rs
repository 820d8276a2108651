//! Lower bounds on rejoin time, from rates measured on this machine while the storm is not running.

use std::fs::File;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::path::Path;

use anyhow::Result;
use cdg_delta::Chunk;
use rayon::prelude::*;
use serde_json::{Value, json};

use crate::report::{Distribution, measure_time, round_figure};
use crate::scratch::ScratchDirectory;

/// Each probe moves one replica's download on each of at most this many parallel streams.
const MAX_STREAM_COUNT: usize = 32;
const FSYNC_COUNT: usize = 20;

/// `chunks` is what each of this machine's `replica_count` replicas must receive, store and decode.
pub fn measure_roofline(
    chunks: &[Chunk],
    replica_count: usize,
    scratch: &ScratchDirectory,
) -> Result<Value> {
    let payload = Vec::from_iter(chunks.iter().map(|chunk| chunk.as_bytes().clone())).concat();
    let stream_count = replica_count.min(MAX_STREAM_COUNT);
    let measure_streams = |probe: &(dyn Fn(usize) -> Result<()> + Sync)| -> Result<f64> {
        let ((), time_ms) = measure_time(|| (0..stream_count).into_par_iter().try_for_each(probe))?;
        Ok(time_ms * replica_count as f64 / stream_count as f64)
    };
    let loopback_ms = measure_streams(&|_| send_over_loopback(&payload))?;
    let disk_ms =
        measure_streams(&|index| write_durably(&scratch.join(format!("probe-{index}")), &payload))?;
    let decode_ms = measure_streams(&|_| {
        Ok(chunks
            .iter()
            .try_for_each(|chunk| chunk.decode_runs().map(drop))?)
    })?;
    let measure_fsync =
        |_| Ok(measure_time(|| write_durably(&scratch.join("probe"), &[0; 4096]))?.1);
    let get_rate = |time_ms: f64| ((payload.len() * replica_count) as f64 / time_ms / 1e3).round();
    Ok(json!({
        "loopback_ms": round_figure(loopback_ms),
        "loopback_mb_per_s": get_rate(loopback_ms),
        "disk_ms": round_figure(disk_ms),
        "disk_mb_per_s": get_rate(disk_ms),
        "decode_ms": round_figure(decode_ms),
        "fsync_ms": (0..FSYNC_COUNT).map(measure_fsync).collect::<Result<Distribution>>()?.p50,
    }))
}

fn write_durably(path: &Path, payload: &[u8]) -> Result<()> {
    let mut file = File::options().create(true).append(true).open(path)?;
    file.write_all(payload)?;
    Ok(file.sync_data()?)
}

fn send_over_loopback(payload: &[u8]) -> Result<()> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let mut sender = TcpStream::connect(listener.local_addr()?)?;
    let (mut receiver, _) = listener.accept()?;
    std::thread::scope(move |scope| {
        let writer = scope.spawn(move || sender.write_all(payload));
        let mut buffer = vec![0; 256 << 10];
        while receiver.read(&mut buffer)? > 0 {}
        Ok(writer.join().expect("writing does not panic")?)
    })
}
