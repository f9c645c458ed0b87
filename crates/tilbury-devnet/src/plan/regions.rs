//! Regions and the delays between them.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::files::read_json;

const MAX_ROUND_TRIP_MS: f64 = 60_000.0;

/// Round trips between regions. Validators, gateways, payers and terminals are each assigned round-robin by index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Regions {
    regions: Vec<String>,
    round_trip_ms: Vec<Vec<f64>>,
    /// Whether the machines' own network has these round trips.
    #[serde(default)]
    pub(super) is_external: bool,
}

impl Default for Regions {
    fn default() -> Self {
        Self { regions: vec!["local".into()], round_trip_ms: vec![vec![0.0]], is_external: false }
    }
}

impl Regions {
    pub(crate) fn read_file(path: &Path) -> Result<Self> {
        let network: Self = read_json(path)?;
        let (region_count, rows) = (network.regions.len(), &network.round_trip_ms);
        ensure!(
            region_count > 0 && rows.len() == region_count && rows.iter().all(|row| row.len() == region_count),
            "{}: round_trip_ms must have one row and one column for each of the {region_count} regions",
            path.display()
        );
        ensure!(
            rows.iter().flatten().all(|round_trip_ms| (0.0..=MAX_ROUND_TRIP_MS).contains(round_trip_ms)),
            "{}: every round_trip_ms must be from 0 to {MAX_ROUND_TRIP_MS}",
            path.display()
        );
        Ok(network)
    }

    pub(crate) fn get_count(&self) -> usize {
        self.regions.len()
    }

    /// Returns the name of the region of the participant with `index` within its role.
    pub(crate) fn get_name(&self, index: usize) -> &str {
        &self.regions[index % self.get_count()]
    }

    pub(crate) fn find_region(&self, name: &str) -> Option<usize> {
        self.regions.iter().position(|region| region == name)
    }

    /// Returns the number of regions among which the machines are divided. It is 1 if delays are injected.
    pub(crate) fn get_external_count(&self) -> usize {
        if self.is_external { self.get_count() } else { 1 }
    }

    /// Returns the one-way delay to inject between two participants, given each one's index within its role.
    pub(crate) fn get_injected_delay_ms(&self, from_index: usize, to_index: usize) -> f64 {
        if self.is_external { 0.0 } else { self.get_delay_ms(from_index, to_index) }
    }

    /// As [`Self::get_injected_delay_ms`].
    pub(crate) fn get_injected_delay(&self, from_index: usize, to_index: usize) -> Duration {
        Duration::from_secs_f64(self.get_injected_delay_ms(from_index, to_index) / 1000.0)
    }

    /// Returns the one-way delay between two participants, whether it is injected or the machines' own.
    pub(crate) fn get_delay_ms(&self, from_index: usize, to_index: usize) -> f64 {
        self.round_trip_ms[from_index % self.get_count()][to_index % self.get_count()] / 2.0
    }

    /// Returns the indices of `gateway_count` gateways in ascending order of their delay from client `client_index`.
    pub(crate) fn sort_gateways(&self, client_index: usize, gateway_count: usize) -> Vec<usize> {
        let get_delay_ms = |gateway: &usize| self.get_delay_ms(client_index, *gateway);
        let mut gateways: Vec<usize> = (0..gateway_count).collect();
        gateways.sort_by(|first, second| get_delay_ms(first).total_cmp(&get_delay_ms(second)));
        gateways
    }

    /// As [`Self::rank_gateways`], but nearer gateways come first, and those that share the first one's region last.
    pub(crate) fn rank_nearest_gateways(&self, client_index: usize, gateway_count: usize) -> Vec<usize> {
        let mut gateways = self.rank_gateways(client_index, gateway_count);
        gateways.sort_by_key(|gateway| (self.get_delay_ms(client_index, *gateway) * 1000.0) as u64);
        let first_region = gateways[0] % self.get_count();
        gateways[1..].sort_by_key(|gateway| gateway % self.get_count() == first_region);
        gateways
    }

    /// Keeps those `max_count` of `gateways` that are nearest to client `client_index`, in their order. The first stays. If they are all in
    /// one region, the nearest gateway of another region replaces the last.
    pub(crate) fn retain_nearest_gateways(&self, client_index: usize, gateways: &mut Vec<usize>, max_count: usize) {
        let mut nearest = gateways.clone();
        let (region_count, region_size) = (self.get_count(), gateways.len().div_ceil(self.get_count()));
        // The clients of a region take turns among equally near gateways, so that these get equal numbers of connections.
        let get_turn = |gateway: usize| (gateway / region_count + client_index / region_count) % region_size;
        nearest[1..].sort_by_key(|it| ((self.get_delay_ms(client_index, *it) * 1000.0) as u64, get_turn(*it)));
        let remote_index = nearest.iter().position(|it| it % self.get_count() != nearest[0] % self.get_count());
        if let Some(remote_index) = remote_index.filter(|index| max_count > 1 && *index >= max_count) {
            nearest.swap(max_count - 1, remote_index);
        }
        nearest.truncate(max_count);
        gateways.retain(|gateway| nearest.contains(gateway));
    }

    /// Returns the indices of `gateway_count` gateways in the order in which client `client_index` tries them.
    ///
    /// The first is a nearest one. The order of the others rotates between clients, so that the clients of a failed
    /// gateway do not all move to one gateway and exhaust its file descriptors.
    pub(crate) fn rank_gateways(&self, client_index: usize, gateway_count: usize) -> Vec<usize> {
        let get_delay_ms = |gateway: &usize| self.get_delay_ms(client_index, *gateway);
        let mut gateways = self.sort_gateways(client_index, gateway_count);
        let nearest_count = gateways.partition_point(|gateway| get_delay_ms(gateway) == get_delay_ms(&gateways[0]));
        let index_in_region = client_index / self.get_count();
        gateways[..nearest_count].rotate_left(index_in_region % nearest_count);
        gateways[1..].rotate_left(index_in_region / nearest_count % (gateway_count - 1).max(1));
        gateways
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_regions() -> Regions {
        let round_trip_ms = vec![vec![2.0, 80.0, 160.0], vec![80.0, 2.0, 200.0], vec![160.0, 200.0, 2.0]];
        Regions { regions: vec!["a".into(), "b".into(), "c".into()], round_trip_ms, is_external: false }
    }

    #[test]
    fn clients_prefer_their_region_and_fail_over_to_different_gateways() {
        assert_eq!(build_regions().rank_gateways(1, 3), [1, 0, 2]);
        assert_eq!(build_regions().rank_gateways(4, 3), [1, 2, 0]);
        assert_eq!(build_regions().rank_gateways(2, 2), [0, 1]);
        assert_eq!(build_regions().get_delay_ms(4, 2), 100.0);
    }

    #[test]
    fn terminal_lists_its_nearest_gateways_in_two_regions() {
        for (gateway_count, max_count, expected) in
            [(3, 3, &[1, 0, 2][..]), (6, 3, &[1, 4, 0]), (9, 3, &[1, 4, 0]), (6, 2, &[1, 0]), (6, 1, &[1])]
        {
            let mut gateways = build_regions().rank_gateways(1, gateway_count);
            build_regions().retain_nearest_gateways(1, &mut gateways, max_count);
            assert_eq!(gateways, expected);
        }
    }

    #[test]
    fn terminals_of_a_region_list_the_gateways_of_the_next_one_equally_often() {
        let mut list_counts = [0; 6];
        for client_index in (1..60).step_by(3) {
            let mut gateways = build_regions().rank_gateways(client_index, 6);
            build_regions().retain_nearest_gateways(client_index, &mut gateways, 3);
            gateways.into_iter().for_each(|gateway| list_counts[gateway] += 1);
        }
        assert_eq!(list_counts, [10, 20, 0, 10, 20, 0]);
    }

    #[test]
    fn edges_follow_gateways_of_two_regions() {
        assert_eq!(build_regions().rank_nearest_gateways(0, 5), [0, 1, 4, 2, 3]);
    }

    #[test]
    fn clients_share_equally_near_gateways() {
        let first_choices: Vec<_> = (0..6).map(|client| Regions::default().rank_gateways(client, 3)[0]).collect();
        assert_eq!(first_choices, [0, 1, 2, 0, 1, 2]);
    }

    #[test]
    fn rejects_matrix_that_is_not_square() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, r#"{"regions": ["a", "b"], "round_trip_ms": [[1, 2], [2]]}"#).unwrap();
        let message = Regions::read_file(file.path()).unwrap_err().to_string();
        assert!(message.ends_with("one row and one column for each of the 2 regions"), "{message}");
    }
}
