//! Runs one signing attempt and lets a test change its inputs and messages.

use std::convert::Infallible;

use k256::Scalar;
use keymend_crypto::{
    Quorum, ShareIndex, VerifiedShare,
    ecdsa::{
        AwaitingRound1, AwaitingRound2, Fragment, ReceiverVole, Round1Message, Round2Message,
        SenderVole, Signature, SigningError, SigningRequest, VoleKind, aggregate, start_signing,
    },
};
use rand::{SeedableRng, TryCryptoRng, TryRng};
use rand_chacha::ChaCha20Rng;

use crate::support::{PerPeer, Setups, TestKey, select_incoming};

/// The states of the three signers after a round, and the messages that each one sent.
pub type Round<State, Message> = ([State; 3], [[Message; 2]; 3]);

/// The signers after round 1, each with the VOLEs that its peers named.
pub type Round1 = Round<(AwaitingRound1, [SenderVole; 2]), Round1Message>;

/// The holders 1 to 3 with their setups, a key and a request.
pub struct Fixture {
    pub rng: ChaCha20Rng,
    pub key: TestKey,
    pub setups: Setups,
    pub request: SigningRequest,
    pub shares: [VerifiedShare; 3],
    /// Replaces the random nonce shares.
    pub nonces: Option<[Scalar; 3]>,
    /// Replaces the new VOLEs of the next attempt.
    pub voles: Option<(PerPeer<ReceiverVole>, PerPeer<SenderVole>)>,
}

impl Fixture {
    /// For tests of the rounds, which do not depend on the construction of the VOLEs.
    pub fn new(seed: u64) -> Self {
        Self::with_kind(seed, VoleKind::Base16)
    }

    pub fn with_kind(seed: u64, kind: VoleKind) -> Self {
        let mut rng = ChaCha20Rng::seed_from_u64(seed);
        let quorum = Quorum::ALL[0];
        let key = TestKey::generate_random(&mut rng);
        let setups = Setups::connect_all(kind, &quorum.get_indexes(), &mut rng);
        let request = key.create_request(quorum, &mut rng);
        let shares = quorum.get_indexes().map(|index| key.compute_share(index));
        Self { rng, key, setups, request, shares, nonces: None, voles: None }
    }

    /// Selects a new key and request for `quorum` and keeps the setups.
    pub fn replace_key(&mut self, quorum: Quorum) {
        self.key = TestKey::generate_random(&mut self.rng);
        self.request = self.key.create_request(quorum, &mut self.rng);
        self.shares = quorum.get_indexes().map(|index| self.key.compute_share(index));
    }

    /// Returns the (owner, peer) indexes of the destroyed setups among holders 1 to 3.
    pub fn list_destroyed_setups(&self) -> Vec<(u8, u8)> {
        let indexes = &ShareIndex::ALL[..3];
        let pairs =
            indexes.iter().flat_map(|owner| indexes.iter().map(move |peer| (*owner, *peer)));
        pairs
            .filter(|(owner, peer)| {
                owner != peer && self.setups.get_setup(*owner, *peer).is_destroyed()
            })
            .map(|(owner, peer)| (owner.get(), peer.get()))
            .collect()
    }

    pub fn run_round1(&mut self) -> Result<Round1, SigningError> {
        let (receiver_halves, sender_halves) = (self.voles.take())
            .unwrap_or_else(|| self.setups.create_voles(self.request.quorum, &mut self.rng));
        let mut voles = receiver_halves.into_iter().zip(sender_halves);
        collect_round([0, 1, 2].map(|position| {
            let (receiver_halves, sender_halves) = voles.next().unwrap();
            let prefix = self.nonces.map(|nonces| nonces[position].to_bytes().into());
            let rng = &mut PrefixRng { prefix, rng: &mut self.rng };
            let (state, messages) =
                start_signing(&self.request, &self.shares[position], receiver_halves, rng)?;
            Ok(((state, sender_halves), messages))
        }))
    }

    pub fn run_round2(
        &self,
        ([first, second, third], sent): Round1,
    ) -> Result<Round<AwaitingRound2, Round2Message>, SigningError> {
        collect_round([(0, first), (1, second), (2, third)].map(|(position, (state, voles))| {
            state.run_round2(select_incoming(&sent, position), voles)
        }))
    }

    /// Signs after `edit_round1` and `edit_round2` have changed the messages from holder 3 to holder 1.
    pub fn sign_with_edits(
        &mut self,
        edit_round1: impl FnOnce(&mut Round1Message),
        edit_round2: impl FnOnce(&mut Round2Message),
    ) -> Result<Signature, SigningError> {
        let mut round1 = self.run_round1()?;
        edit_round1(&mut round1.1[2][0]);
        let mut round2 = self.run_round2(round1)?;
        edit_round2(&mut round2.1[2][0]);
        aggregate(&self.request, &run_round3(round2)?)
    }

    pub fn sign_request(&mut self) -> Result<Signature, SigningError> {
        self.sign_with_edits(|_| (), |_| ())
    }

    pub fn reach_round3(&mut self) -> Round<AwaitingRound2, Round2Message> {
        let round1 = self.run_round1().expect("the setups are live");
        self.run_round2(round1).expect("the signers are honest")
    }
}

pub fn run_round3(
    ([first, second, third], sent): Round<AwaitingRound2, Round2Message>,
) -> Result<[Fragment; 3], SigningError> {
    let [first, second, third] = [(0, first), (1, second), (2, third)]
        .map(|(position, state)| state.run_round3(select_incoming(&sent, position)));
    Ok([first?, second?, third?])
}

/// Inverts the bits of `mask` in the byte at `offset`.
pub fn flip_bits(bytes: &mut bytes::Bytes, offset: usize, mask: u8) {
    let mut edited = bytes.to_vec();
    edited[offset] ^= mask;
    *bytes = edited.into();
}

fn collect_round<State, Message>(
    [first, second, third]: [Result<(State, [Message; 2]), SigningError>; 3],
) -> Result<Round<State, Message>, SigningError> {
    let [first, second, third] = [first?, second?, third?];
    Ok(([first.0, second.0, third.0], [first.1, second.1, third.1]))
}

/// Yields `prefix` for the first request, which samples the nonce share.
struct PrefixRng<'a> {
    prefix: Option<[u8; 32]>,
    rng: &'a mut ChaCha20Rng,
}

impl TryRng for PrefixRng<'_> {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        self.rng.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        self.rng.try_next_u64()
    }

    fn try_fill_bytes(&mut self, output: &mut [u8]) -> Result<(), Infallible> {
        match self.prefix.take() {
            Some(prefix) => output.copy_from_slice(&prefix),
            None => self.rng.try_fill_bytes(output)?,
        }
        Ok(())
    }
}

impl TryCryptoRng for PrefixRng<'_> {}
