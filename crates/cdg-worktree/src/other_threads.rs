//! Reads the repository's other threads, in which text and running turns can originate.

use std::collections::VecDeque;

use cdg_client::{Replica, Store};
use cdg_graph::DeltaId;

use crate::error::Result;
use crate::layout::Layout;

const MAX_OPEN_COUNT: usize = 16;

pub struct OtherThreads {
    layout: Layout,
    /// Oldest first.
    replicas: VecDeque<Replica>,
}

impl OtherThreads {
    pub fn new(layout: &Layout) -> Self {
        Self {
            layout: layout.clone(),
            replicas: VecDeque::new(),
        }
    }

    /// Opens the thread that has `delta`, and is or was called `name`.
    pub(crate) fn find_replica(
        &mut self,
        name: &str,
        delta: DeltaId,
    ) -> Result<Option<&mut Replica>> {
        for thread in self.layout.list_threads()? {
            if (thread.get_name() == name || thread.get_requested_name() == Some(name))
                && let Some(replica) = self.open_replica(thread.get_name())?
                && replica.get_document().get_graph().contains(delta)
            {
                return self.open_replica(thread.get_name());
            }
        }
        Ok(None)
    }

    /// Returns the name of a thread of the repository that has `delta`.
    pub fn find_thread_with_delta(&mut self, delta: DeltaId) -> Result<Option<String>> {
        for thread in self.layout.list_threads()? {
            let replica = self.open_replica(thread.get_name())?;
            if replica.is_some_and(|replica| replica.get_document().get_graph().contains(delta)) {
                return Ok(Some(thread.get_name().to_owned()));
            }
        }
        Ok(None)
    }

    /// Returns `None` if the repository has no store for `thread`.
    pub fn open_replica(&mut self, thread: &str) -> Result<Option<&mut Replica>> {
        let mut replicas = self.replicas.iter();
        if let Some(index) = replicas.position(|replica| replica.get_store().get_thread() == thread)
        {
            return Ok(self.replicas.get_mut(index));
        }
        let Some(directory) = self.layout.find_store_directory(thread) else {
            return Ok(None);
        };
        if self.replicas.len() == MAX_OPEN_COUNT {
            self.replicas.pop_front();
        }
        let author = cdg_client::get_default_author();
        self.replicas.push_back(Replica::from_store(
            Store::open_existing(&directory)?,
            &author,
        )?);
        Ok(self.replicas.back_mut())
    }
}
