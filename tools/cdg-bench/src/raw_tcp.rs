//! `cdg-bench raw-tcp`: the rate at which plain TCP moves bytes between machines.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde_json::json;

use crate::report::print_report;
use crate::target::get_start_delay;

const BUFFER_BYTES: usize = 256 << 10;

#[derive(clap::Args)]
pub struct Arguments {
    /// Send bytes to every connection at this address, until the process is ended
    #[arg(long, required_unless_present = "from", conflicts_with = "from")]
    listen: Option<String>,
    /// Receive from these comma-separated addresses at once, and print the rate of each
    #[arg(long, value_delimiter = ',')]
    from: Vec<String>,
    /// Connect at this Unix time, in seconds
    #[arg(long)]
    start_at: Option<u64>,
    #[arg(long, default_value_t = 4.0)]
    duration_s: f64,
}

pub fn run_command(arguments: &Arguments) -> Result<()> {
    if let Some(address) = &arguments.listen {
        return send_forever(address);
    }
    let duration = Duration::try_from_secs_f64(arguments.duration_s).context("--duration-s")?;
    std::thread::sleep(get_start_delay(arguments.start_at)?);
    let deadline = Instant::now() + duration;
    let rates: Vec<f64> = std::thread::scope(|scope| {
        let spawn_receiver = |address| scope.spawn(move || count_bytes(address, deadline));
        let receivers = Vec::from_iter(
            arguments
                .from
                .iter()
                .map(String::as_str)
                .map(spawn_receiver),
        );
        (receivers.into_iter())
            .map(|receiver| receiver.join().expect("receiving does not panic"))
            .map(|byte_count| Ok((byte_count? as f64 / arguments.duration_s / 1e6).round()))
            .collect::<Result<_>>()
    })?;
    print_report(
        "raw-tcp",
        json!({ "from": arguments.from, "mb_per_s": rates }),
    )
}

fn send_forever(address: &str) -> Result<()> {
    let listener =
        TcpListener::bind(address).with_context(|| format!("cannot listen at {address}"))?;
    loop {
        let (mut stream, _) = listener.accept()?;
        std::thread::spawn(move || {
            let buffer = Vec::from_iter((0..BUFFER_BYTES).map(|_| rand::random::<u8>()));
            while stream.write_all(&buffer).is_ok() {}
        });
    }
}

fn count_bytes(address: &str, deadline: Instant) -> Result<usize> {
    let mut stream =
        TcpStream::connect(address).with_context(|| format!("cannot connect to {address}"))?;
    let (mut buffer, mut byte_count) = (vec![0; BUFFER_BYTES], 0);
    while Instant::now() < deadline {
        stream
            .read_exact(&mut buffer)
            .with_context(|| format!("cannot receive from {address}"))?;
        byte_count += BUFFER_BYTES;
    }
    Ok(byte_count)
}
