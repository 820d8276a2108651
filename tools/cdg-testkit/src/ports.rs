//! Reservation of contiguous loopback port ranges, safe across concurrent processes.
//!
//! The ports below the kernel's ephemeral range are divided into blocks. Each block has a lock
//! port, and the process that listens on the lock port owns the block. So a block stays reserved
//! while a killed node's ports are closed, and is released when its owner dies.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};

use socket2::{Domain, Socket, Type};

use crate::{Error, Result};

/// Some systems start their ephemeral range at 16,000, so every port stays below that.
const FIRST_PORT: u16 = 10_000;
const BLOCK_SIZE: u16 = 10;
const BLOCK_COUNT: u16 = 500;
const FIRST_LOCK_PORT: u16 = FIRST_PORT + BLOCK_SIZE * BLOCK_COUNT;
const MAX_ATTEMPT_COUNT: usize = 200;

/// A range of ports that no other caller of [`reserve_ports`] receives until it is dropped.
#[derive(Debug)]
pub struct PortRange {
    base: u16,
    _locks: Vec<TcpListener>,
}

impl PortRange {
    pub fn get_base(&self) -> u16 {
        self.base
    }
}

/// Reserves `count` consecutive ports that are currently free.
pub fn reserve_ports(count: u16) -> Result<PortRange> {
    let block_count = count.div_ceil(BLOCK_SIZE);
    (0..MAX_ATTEMPT_COUNT)
        .find_map(|_| {
            let first_block = rand::random_range(0..=BLOCK_COUNT.checked_sub(block_count)?);
            let locks = bind_ports(FIRST_LOCK_PORT + first_block, block_count)?;
            let base = FIRST_PORT + first_block * BLOCK_SIZE;
            (base..base + count).try_for_each(probe_port).ok()?;
            Some(PortRange {
                base,
                _locks: locks,
            })
        })
        .ok_or(Error::NoFreePorts { count })
}

/// Binds without listening. A child that another thread is spawning holds a copy of the socket until
/// its `exec`, and a listening copy would keep the port in use.
fn probe_port(port: u16) -> std::io::Result<()> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, port)).into())
}

fn bind_ports(base: u16, count: u16) -> Option<Vec<TcpListener>> {
    (base..base + count)
        .map(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok())
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserved_ranges_are_disjoint() {
        let ranges: Vec<_> = (0..40).map(|_| reserve_ports(30).unwrap()).collect();
        let mut bases: Vec<_> = ranges.iter().map(PortRange::get_base).collect();
        bases.sort_unstable();
        assert!(bases.windows(2).all(|pair| pair[0] + 30 <= pair[1]));
    }
}
