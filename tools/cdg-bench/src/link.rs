//! `cdg-bench emulate-link`: an IP link between two TUN devices, with a rate, a delay, a tail-drop
//! queue, random loss and periodic outages. It needs no kernel support for `netem`.

use std::fs::File;
use std::io::{self, Read, Write};
use std::num::NonZeroU64;
use std::os::fd::AsRawFd;
use std::sync::{OnceLock, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::report::print_json_line;
use crate::worker::Parent;

const MAX_PACKET_BYTES: usize = 1 << 16;

#[derive(clap::Args)]
pub struct Arguments {
    /// Names of the two TUN devices to create
    #[arg(num_args = 2, required = true)]
    devices: Vec<String>,
    /// Rate of each direction
    #[arg(long)]
    rate_kbit: NonZeroU64,
    #[arg(long)]
    round_trip_ms: u64,
    /// A packet that would wait longer is dropped
    #[arg(long)]
    queue_ms: u64,
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=100))]
    loss_percent: u32,
    /// All packets are dropped for this long at the end of each period
    #[arg(long, default_value_t = 0)]
    outage_ms: u64,
    /// Periods count from the first packet
    #[arg(long, default_value = "17000")]
    outage_period_ms: NonZeroU64,
    /// Seed of the loss
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// Prints one line when the devices exist, and runs until standard input closes.
pub fn run_command(arguments: &Arguments) -> Result<()> {
    let first = create_device(&arguments.devices[0])?;
    let second = create_device(&arguments.devices[1])?;
    let (_parent, start_time) = (Parent::connect(), OnceLock::new());
    print_json_line(&arguments.devices)?;
    std::thread::scope(|scope| {
        scope.spawn(|| forward_packets(arguments, &start_time, &first, &second, arguments.seed));
        forward_packets(arguments, &start_time, &second, &first, !arguments.seed)
    })
}

fn create_device(name: &str) -> Result<File> {
    ensure!(
        name.len() < libc::IFNAMSIZ,
        "device name {name:?} must be shorter than {} bytes",
        libc::IFNAMSIZ
    );
    let device = (File::options().read(true).write(true))
        .open("/dev/net/tun")
        .context("cannot open /dev/net/tun")?;
    // SAFETY: all zeros is a valid `ifreq`.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    for (target, byte) in request.ifr_name.iter_mut().zip(name.bytes()) {
        *target = byte as libc::c_char;
    }
    request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as libc::c_short;
    // SAFETY: TUNSETIFF reads and writes one `ifreq`, which outlives the call.
    let code = unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &raw mut request) };
    ensure!(
        code == 0,
        "cannot create TUN device {name}: {}",
        io::Error::last_os_error()
    );
    Ok(device)
}

fn forward_packets(
    link: &Arguments,
    start_time: &OnceLock<Instant>,
    mut source: &File,
    destination: &File,
    seed: u64,
) -> Result<()> {
    let (sender, packets) = mpsc::channel::<(Instant, Vec<u8>)>();
    let mut destination = destination.try_clone()?;
    std::thread::spawn(move || {
        for (arrival_time, packet) in packets {
            if let Some(delay) = arrival_time.checked_duration_since(Instant::now()) {
                std::thread::sleep(delay);
            }
            // A device that is down drops the packet.
            destination.write_all(&packet).ok();
        }
    });
    let (mut random, mut buffer) = (StdRng::seed_from_u64(seed), vec![0; MAX_PACKET_BYTES]);
    // The time at which the last queued packet has left.
    let mut idle_time = Instant::now();
    loop {
        let byte_count = source.read(&mut buffer)?;
        let now = Instant::now();
        let elapsed_ms = (now - *start_time.get_or_init(|| now)).as_millis() as u64;
        let period_ms = link.outage_period_ms.get();
        if period_ms - elapsed_ms % period_ms <= link.outage_ms
            || idle_time - now > Duration::from_millis(link.queue_ms)
            || random.random_ratio(link.loss_percent, 100)
        {
            continue;
        }
        let duration = Duration::from_nanos(byte_count as u64 * 8_000_000 / link.rate_kbit);
        idle_time = idle_time.max(now) + duration;
        let arrival_time = idle_time + Duration::from_millis(link.round_trip_ms) / 2;
        sender.send((arrival_time, buffer[..byte_count].to_vec()))?;
    }
}
