//! SIGINT and SIGTERM as a request to stop.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Replaces the default handlers. A signal that arrives before a wait is remembered.
pub struct StopSignal {
    runtime: Runtime,
    signals: [Signal; 2],
}

impl StopSignal {
    pub fn install() -> Result<Self> {
        let install_handlers = || -> std::io::Result<Self> {
            let runtime = Builder::new_multi_thread()
                .worker_threads(1)
                .thread_name("cdg-signal")
                .enable_all()
                .build()?;
            let _context = runtime.enter();
            let signals = [
                signal(SignalKind::interrupt())?,
                signal(SignalKind::terminate())?,
            ];
            Ok(Self { runtime, signals })
        };
        install_handlers().context("failed to install signal handlers")
    }

    pub async fn receive_signal(&mut self) {
        let [interrupt, terminate] = &mut self.signals;
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    }

    /// Returns true when a signal arrives within `timeout`.
    pub fn wait_for_signal(&mut self, timeout: Duration) -> bool {
        let runtime = self.runtime.handle().clone();
        runtime.block_on(async {
            tokio::time::timeout(timeout, self.receive_signal())
                .await
                .is_ok()
        })
    }
}
