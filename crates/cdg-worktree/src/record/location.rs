//! Recognizes the state of a directory on a disk snapshot, which keeps inode numbers and creation times.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::error::{IoContext, Result};
use crate::platform::{list_hardware_addresses, read_boot_id, read_machine_id};

/// Where a directory's state was last used.
#[derive(Serialize, Deserialize)]
pub struct Location {
    path: String,
    device: u64,
    boot_id: Option<String>,
    /// Those of a machine and its containers.
    machine_ids: BTreeSet<String>,
    /// Those of all network adapters that the machine has had.
    #[serde(default)]
    hardware_addresses: BTreeSet<String>,
}

impl Location {
    pub fn read(path: &Path) -> Result<Self> {
        Ok(Self {
            path: path.to_string_lossy().into_owned(),
            device: path.metadata().add_context("inspect", path)?.dev(),
            boot_id: read_boot_id(),
            machine_ids: read_machine_id().into_iter().collect(),
            hardware_addresses: list_hardware_addresses().into_iter().collect(),
        })
    }

    /// Returns whether the state is on another disk or machine than at `old`. A move or a bind mount
    /// changes only the path, a restart only the device, and a container only the machine ID.
    pub fn is_snapshot_of(&self, old: &Self) -> bool {
        // Device numbers are reused, so the disk at the old path may have another one by now.
        let old_device = (Path::new(&old.path).metadata()).map_or(old.device, |state| state.dev());
        let has_other_hardware = !self.hardware_addresses.is_empty()
            && !old.hardware_addresses.is_empty()
            && self.hardware_addresses.is_disjoint(&old.hardware_addresses);
        let has_other_id =
            !old.machine_ids.is_empty() && !self.machine_ids.is_subset(&old.machine_ids);
        (self.path != old.path && (self.device != old.device || self.device != old_device))
            || (self.boot_id != old.boot_id && (has_other_id || has_other_hardware))
    }

    /// Adds the machine IDs and hardware addresses of `old`, unless this is a snapshot of it.
    pub fn inherit_machine_ids(&mut self, old: Self) {
        if !self.is_snapshot_of(&old) {
            self.machine_ids.extend(old.machine_ids);
            self.hardware_addresses.extend(old.hardware_addresses);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_location(path: &str, device: u64, boot_id: &str, machine_id: &str) -> Location {
        Location {
            path: path.to_owned(),
            device,
            boot_id: Some(boot_id.to_owned()),
            machine_ids: machine_id.split_whitespace().map(str::to_owned).collect(),
            hardware_addresses: BTreeSet::new(),
        }
    }

    #[test]
    fn a_snapshot_may_get_the_former_device_number_of_its_original() {
        let device = Path::new("/").metadata().unwrap().dev() + 1;
        let [old, new] = ["/", "/b"].map(|path| create_location(path, device, "first", "host"));
        assert!(new.is_snapshot_of(&old));
    }

    #[test]
    fn a_machine_is_cloned_if_a_restart_has_replaced_all_network_adapters() {
        let create_machine = |boot_id, addresses: &str| Location {
            hardware_addresses: addresses.split_whitespace().map(str::to_owned).collect(),
            ..create_location("/a", 1, boot_id, "host")
        };
        for (old_addresses, boot_id, addresses, expected) in [
            ("a b", "second", "c", true),
            ("a b", "second", "b c", false),
            ("a b", "second", "", false),
            ("a b", "first", "c", false),
            ("", "second", "c", false),
        ] {
            let old = create_machine("first", old_addresses);
            assert_eq!(
                create_machine(boot_id, addresses).is_snapshot_of(&old),
                expected,
                "{addresses}"
            );
        }
    }

    #[test]
    fn only_another_disk_or_machine_is_a_snapshot() {
        let mut old = create_location("/container", 1, "first", "image");
        old.inherit_machine_ids(create_location("/a", 1, "first", "host"));
        for (location, expected) in [
            (create_location("/a", 1, "second", "host"), false),
            (create_location("/a", 1, "second", ""), false),
            (create_location("/container", 2, "second", "image"), false),
            (create_location("/b", 2, "first", "host"), true),
            (create_location("/container", 1, "second", "other"), true),
        ] {
            assert_eq!(location.is_snapshot_of(&old), expected, "{}", location.path);
        }
    }
}
