//! Linux's cumulative counters of CPU time, traffic and disk use, as proc(5) describes them. On another system, they are empty.

use std::collections::BTreeMap;

use crate::usage::{ThreadGroup, ThreadTime};

/// The unit of `/proc/stat` is `USER_HZ`, which is 100 on the supported architectures.
const TICK_US: u64 = 10_000;
/// The unit of `/proc/diskstats`, whatever the device's own sector size is.
const SECTOR_SIZE: u64 = 512;

/// Two counters of each device, by its name.
pub(super) type DeviceCounters = BTreeMap<String, [u64; 2]>;

#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct MachineCounters {
    /// The busy and the withheld microseconds of `cpu0`, `cpu1`, ...
    pub(super) cores: DeviceCounters,
    /// The received and the sent bytes.
    pub(super) interfaces: DeviceCounters,
    /// The busy microseconds and the written bytes.
    pub(super) disks: DeviceCounters,
}

fn read_text(path: impl AsRef<std::path::Path>) -> String {
    std::fs::read_to_string(path).unwrap_or_default()
}

/// Parses the lines that have a name in the column `name_index`, followed by the numbers that `select_counters` needs.
fn parse_table(text: &str, name_index: usize, select_counters: fn(&[u64]) -> Option<[u64; 2]>) -> DeviceCounters {
    let parse_line = |line: &str| {
        let mut words = line.split([' ', ':']).filter(|word| !word.is_empty()).skip(name_index);
        let name = words.next()?;
        let numbers: Vec<u64> = words.map_while(|word| word.parse().ok()).collect();
        Some((name.to_owned(), select_counters(&numbers)?))
    };
    text.lines().filter_map(parse_line).collect()
}

impl MachineCounters {
    pub(super) fn read_counters() -> Self {
        Self::parse_files(&read_text("/proc/stat"), &read_text("/proc/net/dev"), &read_text("/proc/diskstats"))
    }

    fn parse_files(cpu_text: &str, network_text: &str, disk_text: &str) -> Self {
        let mut cores = parse_table(cpu_text, 0, |numbers| {
            let &[user, nice, system, _idle, _io_wait, interrupt, soft_interrupt, steal] = numbers.first_chunk()?;
            Some([user + nice + system + interrupt + soft_interrupt, steal].map(|ticks| ticks.saturating_mul(TICK_US)))
        });
        cores.retain(|name, _| name.starts_with("cpu"));
        Self {
            cores,
            interfaces: parse_table(network_text, 0, |numbers| Some([*numbers.first()?, *numbers.get(8)?])),
            disks: parse_table(disk_text, 2, |numbers| Some([numbers.get(9)? * 1000, numbers.get(6)? * SECTOR_SIZE])),
        }
    }

    /// Returns the increase of every counter since `earlier`.
    pub(super) fn subtract_counters(&self, earlier: &Self) -> Self {
        let subtract_devices = |later: &DeviceCounters, earlier: &DeviceCounters| {
            let subtract_device = |(name, counters): (&String, &[u64; 2])| {
                let earlier_counters = earlier.get(name)?;
                Some((name.clone(), [0, 1].map(|index| counters[index].saturating_sub(earlier_counters[index]))))
            };
            later.iter().filter_map(subtract_device).collect()
        };
        Self {
            cores: subtract_devices(&self.cores, &earlier.cores),
            interfaces: subtract_devices(&self.interfaces, &earlier.interfaces),
            disks: subtract_devices(&self.disks, &earlier.disks),
        }
    }
}

/// The group and the counters of each thread, by its ID.
pub(super) type ThreadCounters = BTreeMap<u32, (ThreadGroup, ThreadTime)>;

/// Returns the counters of the threads of the process `pid`.
pub(super) fn read_thread_counters(pid: u32) -> ThreadCounters {
    let read_thread = |entry: std::fs::DirEntry| {
        let text = read_text(entry.path().join("schedstat"));
        let mut times_us = text.split(' ').map_while(|word| Some(word.parse::<u64>().ok()? / 1000));
        let time = ThreadTime { run_us: times_us.next()?, wait_us: times_us.next()? };
        let group = ThreadGroup::from_thread_name(&read_text(entry.path().join("comm")));
        Some((entry.file_name().to_str()?.parse().ok()?, (group, time)))
    };
    std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten().filter_map(read_thread).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_the_columns_of_each_file() {
        let counters = MachineCounters::parse_files(
            "cpu0 1 2 4 1000 2000 8 16 970 0 0\nintr 5 0 0 0 0 0 0 0 0 0\n",
            "Inter-|   Receive\n face |bytes    packets\n  eth0:12345678 9 0 0 0 0 0 0     4321 7 0 0 0 0 0 0\n",
            " 254       0 vda 28421 15872 2435178 23643 25603 296985 10 367458 0 23 396456\n",
        );
        let expected = MachineCounters {
            cores: [("cpu0".into(), [310_000, 9_700_000])].into(),
            interfaces: [("eth0".into(), [12_345_678, 4321])].into(),
            disks: [("vda".into(), [23_000, 5120])].into(),
        };
        assert_eq!(counters, expected);
    }
}
