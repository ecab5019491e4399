//! Command-line options that replace values of a scenario.

use anyhow::{Context, Result};

use super::Scenario;
use super::validate::validate_scenario;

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

/// Replaces the rate of the first stream.
#[derive(clap::Args)]
pub struct RateOverride {
    /// The requests per second of the first stream, instead of the scenario's rate and end_rate.
    #[arg(long)]
    rate: Option<f64>,
    /// The rate at the end of the first stream [default: that of --rate]
    #[arg(long, requires = "rate")]
    end_rate: Option<f64>,
}

impl RateOverride {
    pub fn update_scenario(&self, scenario: &mut Scenario) -> Result<()> {
        if let Some(rate) = self.rate {
            let stream = scenario.streams.first_mut().context("--rate requires a [[load]]")?;
            (stream.rate, stream.end_rate) = (rate, self.end_rate);
        }
        validate_scenario(scenario)
    }
}

/// A string value needs no quotes, which a shell would remove.
fn parse_setting(text: &str) -> Result<(String, toml::Value), &'static str> {
    let (name, value) = text.split_once('=').ok_or("expected NAME=VALUE")?;
    let value = value.trim();
    Ok((name.trim().to_owned(), value.parse().unwrap_or_else(|_| value.into())))
}
