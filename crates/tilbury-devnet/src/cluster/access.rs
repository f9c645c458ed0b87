//! The files and settings of nodes with `--restricted`.

use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;
use tilbury_node::{NodeConfig, PeerPolicy};

use super::Cluster;
use crate::files::write_file;

const TLS_KEY_FILE_NAME: &str = "tls-key.pem";

impl Cluster {
    pub(crate) fn get_certificate_file(&self) -> PathBuf {
        self.directory.join("certificate.pem")
    }

    pub(super) fn write_tls_files(&self) -> Result<()> {
        let Some(access) = &self.plan.access else { return Ok(()) };
        write_file(&self.get_certificate_file(), access.certificate_pem.as_bytes())?;
        write_file(&self.directory.join(TLS_KEY_FILE_NAME), access.key_pem.as_bytes())
    }

    /// Returns `config` with a closed mesh, TLS and restricted reads, if the plan has them.
    pub(super) fn restrict_access(&self, mut config: NodeConfig) -> Result<NodeConfig> {
        let Some(access) = &self.plan.access else { return Ok(config) };
        config.network.peers = PeerPolicy::Listed;
        config.network.listed_peers = self.plan.get_gateways().iter().map(|gateway| gateway.network_key).collect();
        if let Some(gateway) = &mut config.gateway {
            gateway.extend(toml::Table::try_from(json!({
                "access": { "restricted": { "operators": [access.derive_operator_key().get_address()] } },
                "tls": { "certificate_file": self.get_certificate_file(), "key_file": self.directory.join(TLS_KEY_FILE_NAME) },
            }))?);
        }
        Ok(config)
    }
}
