//! The protocols among which the planner chooses, and what it can ask of each.

use keymend_crypto::Scheme;

use super::Schemes;
use crate::key::HeldVersion;
use crate::sign::AttemptId;
use crate::sign::interface::{AttemptPlan, Start};
use crate::{Context, Instant, NodeId};

/// A protocol that produces a signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Method {
    /// FROST among any 3 holders.
    Frost,
    /// ECDSA among any 3 holders.
    EcdsaThree,
    /// ECDSA among all 5 holders (S8).
    EcdsaFive,
}

impl Method {
    /// Returns the value of the label `method` in the metrics.
    pub fn get_label(self) -> &'static str {
        match self {
            Self::Frost => "frost",
            Self::EcdsaThree => "ecdsa_three",
            Self::EcdsaFive => "ecdsa_five",
        }
    }

    pub(crate) fn supports_scheme(self, scheme: Scheme) -> bool {
        (self == Self::Frost) != (scheme == Scheme::EcdsaSecp256k1)
    }

    /// Returns the work of each signer, relative to the cheapest method of its scheme.
    pub(crate) const fn get_cost(self) -> u32 {
        match self {
            Self::Frost | Self::EcdsaFive => 1,
            Self::EcdsaThree => 4,
        }
    }

    /// Returns the one-way delays between holders that an attempt takes.
    pub(crate) fn get_delay_count(self) -> u32 {
        match self {
            Self::Frost => 2,
            Self::EcdsaThree => 4,
            Self::EcdsaFive => 3,
        }
    }
}

impl Schemes {
    /// Returns the methods that can sign with `version`, the cheapest first. The last needs only 3 signers.
    pub(crate) fn list_methods(&self, now: Instant, version: &HeldVersion) -> &'static [Method] {
        match version.record.descriptor.scheme {
            Scheme::Ed25519 | Scheme::Bip340 => &[Method::Frost],
            Scheme::EcdsaSecp256k1 if self.five_holder.is_usable(now, &version.record) => {
                &[Method::EcdsaFive, Method::EcdsaThree]
            }
            Scheme::EcdsaSecp256k1 => &[Method::EcdsaThree],
        }
    }

    /// Returns whether an attempt with `signer`, which can be this node, could start at once.
    pub(crate) fn is_prepared(
        &mut self,
        context: &Context,
        method: Method,
        scheme: Scheme,
        signer: NodeId,
    ) -> bool {
        match method {
            Method::Frost => {
                !self.get_or_insert_commitment_pool(signer, scheme.get_curve()).is_empty()
            }
            Method::EcdsaThree => signer == context.id || self.find_setup(signer).is_some(),
            Method::EcdsaFive => true,
        }
    }

    /// Requests what `signer` lacks, because the request with `signing_id` waits for it.
    pub(crate) fn prepare_signer(
        &mut self,
        context: &mut Context,
        method: Method,
        scheme: Scheme,
        signer: NodeId,
        signing_id: u64,
    ) {
        match method {
            Method::Frost => {
                self.get_or_insert_commitment_pool(signer, scheme.get_curve())
                    .add_waiter(signing_id);
                self.replenish_commitments(context, signer, scheme.get_curve());
            }
            Method::EcdsaThree => self.expedite_setup(context, signer),
            Method::EcdsaFive => {}
        }
    }

    /// Forgets what `signer` sent ahead, because it has answered [`crate::sign::Refusal::UnknownNonce`].
    pub(crate) fn discard_preparation(&mut self, method: Method, scheme: Scheme, signer: NodeId) {
        if method == Method::Frost {
            self.get_or_insert_commitment_pool(signer, scheme.get_curve()).discard_commitments();
        }
    }

    /// Starts an attempt whose signers are prepared. Returns `None` if it has failed at once.
    pub(crate) fn start_attempt(
        &mut self,
        context: &mut Context,
        plan: AttemptPlan,
    ) -> Option<Start> {
        match plan.method {
            Method::Frost => self.start_frost_attempt(context, plan),
            Method::EcdsaFive => self.start_five_holder_attempt(context, plan),
            Method::EcdsaThree => {
                self.start_ecdsa_attempt(context, plan);
                Some(Start::Computing)
            }
        }
    }

    /// Releases what an attempt holds here and at its signers. Called once for every started attempt.
    pub(crate) fn close_attempt(
        &mut self,
        context: &mut Context,
        method: Method,
        attempt_id: AttemptId,
    ) {
        match method {
            Method::Frost => drop(self.frost_attempts.remove(&attempt_id)),
            Method::EcdsaThree => self.close_ecdsa_attempt(context, attempt_id),
            Method::EcdsaFive => self.five_holder.close_attempt(attempt_id),
        }
    }

    /// Returns the peers of an attempt that have made the least progress.
    pub(crate) fn list_awaited(
        &self,
        context: &Context,
        method: Method,
        attempt_id: AttemptId,
    ) -> Vec<NodeId> {
        let awaited = match method {
            Method::Frost => {
                self.frost_attempts.get(&attempt_id).map(|attempt| attempt.list_awaited())
            }
            Method::EcdsaThree => self.list_awaited_ecdsa(context, attempt_id),
            Method::EcdsaFive => self.five_holder.list_awaited(attempt_id),
        };
        awaited.unwrap_or_default()
    }
}
