//! The operator's choice between the ECDSA protocols (S10).

use serde::{Deserialize, Serialize};

/// Which ECDSA protocols a node takes part in. Nodes with different modes sign together, with the
/// protocols of [`Self::Baseline`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EcdsaMode {
    /// Only the three-holder protocol, on the binary VOLE of DKLs23: 360 KB per signature.
    #[default]
    #[serde(alias = "BASELINE")]
    Baseline,
    /// Also the five-holder protocol, at about 5 KB, and the base-16 VOLE, at 115 KB. It is off because
    /// neither has a full published proof or has been reviewed. Turn it on where the network limits
    /// the signing rate. See journal/vole-pool.md.
    #[serde(alias = "COMPACT")]
    Compact,
}
