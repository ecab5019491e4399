//! Command-line options that replace values of a scenario.

use super::Scenario;

/// Replaces entries of `cluster.node_settings`.
#[derive(clap::Args)]
pub struct NodeOverrides {
    /// Add a top-level setting to each node's configuration file, such as arithmetic=library.
    #[arg(long = "node-setting", value_name = "NAME=VALUE", value_parser = parse_setting)]
    settings: Vec<(String, toml::Value)>,
}

impl NodeOverrides {
    pub fn update_scenario(&self, scenario: &mut Scenario) {
        scenario.cluster.node_settings.extend(self.settings.iter().cloned());
    }
}

/// A string value needs no quotes, which a shell would remove.
fn parse_setting(text: &str) -> Result<(String, toml::Value), &'static str> {
    let (name, value) = text.split_once('=').ok_or("expected NAME=VALUE")?;
    let value = value.trim();
    Ok((name.trim().to_owned(), value.parse().unwrap_or_else(|_| value.into())))
}
