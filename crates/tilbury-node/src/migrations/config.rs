//! Keeps the configuration files of earlier releases readable.

use toml::Spanned;
use toml::de::{DeTable, DeValue};

/// Removes the keys that earlier releases wrote, and that have no effect.
pub(crate) fn remove_obsolete_keys(mut document: Spanned<DeTable<'_>>) -> Spanned<DeTable<'_>> {
    if let Some(DeValue::Table(network)) = document.get_mut().get_mut("network").map(Spanned::get_mut) {
        network.remove("duplicate_consensus_messages");
    }
    document
}

#[cfg(test)]
mod tests {
    use crate::NodeConfig;

    #[test]
    fn obsolete_key_is_ignored_and_an_unknown_key_is_reported_with_its_line() {
        let directory = tempfile::tempdir().unwrap();
        let read_config = |line: &str| {
            let path = directory.path().join("config.toml");
            let paths = "genesis_file = 'genesis.json'\ndata_directory = 'data'\nnetwork_key_file = 'network.key'";
            std::fs::write(&path, format!("{paths}\n[network]\n{line}")).unwrap();
            NodeConfig::read_file(&path)
        };
        assert_eq!(read_config("duplicate_consensus_messages = true").unwrap(), read_config("").unwrap());
        let error = read_config("duplicate_messages = true").unwrap_err().to_string();
        assert!(error.contains("line 5: unknown field `duplicate_messages`"), "{error}");
    }
}
