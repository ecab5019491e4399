//! Compares every message with the output of the Python implementation in `tests/transcripts`.
//! `docs/internals/transcripts.md` defines the streams and the format.

use std::{collections::BTreeMap, convert::Infallible, fs, path::Path, sync::Arc};

use rand_core::{Rng, TryCryptoRng, TryRng};
use sha2::{Digest, Sha256};

use super::support::*;
use crate::{
    Curve, Quorum, Scheme, SecretScalar, ShareIndex,
    dealing::{Dealing, combine_creation, combine_resharing, deal_random_secret, deal_share},
    derivation::{Tweak, derive_target},
    ecdsa::*,
    repair::{MaskSeed, RepairContext, combine_contributions, compute_contribution},
};

const MAX_PLAIN_SIZE: usize = 256;

/// A random stream that its name determines.
struct Stream(blake3::OutputReader);

impl Stream {
    fn new(name: &str) -> Self {
        Self(blake3::Hasher::new().update(name.as_bytes()).finalize_xof())
    }

    fn draw_bytes<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        self.fill_bytes(&mut bytes);
        bytes
    }
}

impl TryRng for Stream {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(u32::from_le_bytes(self.draw_bytes()))
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(u64::from_le_bytes(self.draw_bytes()))
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.0.fill(bytes);
        Ok(())
    }
}

impl TryCryptoRng for Stream {}

/// The lines of a transcript that have not been compared yet, by name.
struct Transcript(BTreeMap<String, String>);

impl Transcript {
    fn load_file(file_name: &str) -> Self {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/transcripts");
        let text = fs::read_to_string(directory.join(file_name)).unwrap();
        let lines = text.lines().map(|line| line.split_once(' ').unwrap());
        // keymend-protocol computes the hashes of the commitment round, and compares them.
        let lines = lines.filter(|(name, _)| !name.ends_with("/dealing_hash"));
        Self(lines.map(|(name, value)| (name.into(), value.into())).collect())
    }

    fn compare_value(&mut self, prefix: &str, field: &str, value: &(impl ToBytes + ?Sized)) {
        let (name, bytes) = (format!("{prefix}/{field}"), value.to_bytes());
        let actual = match bytes.len() {
            ..=MAX_PLAIN_SIZE => const_hex::encode(bytes),
            _ => format!("sha256:{}", const_hex::encode(Sha256::digest(bytes))),
        };
        let expected = self.0.remove(&name);
        assert!(expected.as_ref() == Some(&actual), "{name} is {actual}, expected {expected:?}");
    }

    fn assert_complete(self) {
        assert!(self.0.is_empty(), "lines were not compared: {:?}", self.0.keys());
    }
}

trait ToBytes {
    fn to_bytes(&self) -> Vec<u8>;
}

macro_rules! implement_to_bytes {
    ($($type:ty: $value:ident => $bytes:expr),*) => {$(
        impl ToBytes for $type {
            fn to_bytes(&self) -> Vec<u8> {
                let $value = self;
                $bytes.to_vec()
            }
        }
    )*};
}

implement_to_bytes!(
    u8: byte => [*byte],
    u64: number => number.to_le_bytes(),
    bytes::Bytes: bytes => bytes,
    Option<bytes::Bytes>: bytes => bytes.clone().unwrap_or(vec![0].into()),
    VoleKind: kind => [*kind as u8],
    SetupId: id => id.0,
    SecretScalar: secret => secret.expose_bytes(),
    crate::VerifiedShare: share => share.expose_secret().expose_bytes(),
    crate::PointBytes: point => point.0,
    crate::dealing::PublicDealing: public => postcard::to_vec(public).unwrap()
);

impl ToBytes for Vec<crate::PointBytes> {
    fn to_bytes(&self) -> Vec<u8> {
        self.iter().flat_map(ToBytes::to_bytes).collect()
    }
}

impl<T: ToBytes, const N: usize> ToBytes for [T; N] {
    fn to_bytes(&self) -> Vec<u8> {
        self.iter().flat_map(T::to_bytes).collect()
    }
}

/// Compares all fields of a message. A field that is not listed is a compile error.
macro_rules! compare_fields {
    ($transcript:expr, $prefix:expr, $message:expr, $type:ident { $($field:ident),* }) => {{
        let $type { $($field),* } = $message;
        $($transcript.compare_value($prefix, stringify!($field), $field);)*
    }};
}

mod five_holder;

fn get_curve_name(curve: Curve) -> &'static str {
    match curve {
        Curve::Ed25519 => "ed25519",
        Curve::Secp256k1 => "secp256k1",
    }
}

fn load_sharing_transcript(curve: Curve) -> Transcript {
    Transcript::load_file(&format!("sharing-{}.txt", get_curve_name(curve)))
}

impl Transcript {
    fn compare_dealings<const N: usize>(
        &mut self,
        prefix: &str,
        dealers: [ShareIndex; N],
        create_dealing: impl Fn(ShareIndex, &mut Stream) -> Dealing,
    ) -> [Dealing; N] {
        dealers.map(|dealer| {
            let name = format!("{prefix}/{dealer}");
            let dealing = create_dealing(dealer, &mut Stream::new(&name));
            compare_fields!(self, &name, &dealing, Dealing { public, sub_shares });
            dealing
        })
    }

    fn compare_key(&mut self, prefix: &str, key: SharedKey) -> SharedKey {
        self.compare_value(prefix, "commitments", &key.commitments.0);
        self.compare_value(prefix, "shares", &key.shares);
        key
    }

    fn compare_creation(&mut self, curve: Curve) -> SharedKey {
        let prefix = format!("{}/creation", get_curve_name(curve));
        let dealing_id = Stream::new(&prefix).draw_bytes();
        self.compare_value(&prefix, "dealing_id", &dealing_id);
        let dealings = self.compare_dealings(&prefix, ShareIndex::ALL, |dealer, stream| {
            deal_random_secret(curve, &dealing_id, dealer, stream)
        });
        let key = SharedKey::collect_shares(curve, |recipient| {
            combine_creation(curve, &dealing_id, recipient, &deliver_dealings(&dealings, recipient))
        });
        self.compare_key(&prefix, key)
    }

    fn compare_resharing(&mut self, parent: &SharedKey) -> SharedKey {
        let (curve, dealers) = (parent.curve, build_quorum([1, 3, 4]));
        let prefix = format!("{}/resharing", get_curve_name(curve));
        let dealings = self.compare_dealings(&prefix, dealers.get_indexes(), |dealer, stream| {
            deal_share(parent.get_share(dealer), stream)
        });
        let key = SharedKey::collect_shares(curve, |recipient| {
            let received = deliver_dealings(&dealings, recipient);
            combine_resharing(curve, &parent.commitments, dealers, recipient, &received)
        });
        self.compare_key(&prefix, key)
    }

    fn compare_repair(&mut self, key: &SharedKey) {
        let prefix = format!("{}/repair", get_curve_name(key.curve));
        let (target, helpers) = (build_index(2), build_quorum([1, 4, 5]));
        let get_node_id = |index: ShareIndex| 0x0102_0300 + u32::from(index.get());
        let mut stream = Stream::new(&prefix);
        let context = RepairContext {
            cluster_id: stream.draw_bytes(),
            record_digest: stream.draw_bytes(),
            target,
            requester_node_id: get_node_id(target),
            requester_incarnation: stream.draw_bytes(),
            helpers,
            helper_node_ids: helpers.get_indexes().map(get_node_id),
        };
        let contributions = helpers.get_indexes().map(|helper| {
            let [first, second] = get_peers(helpers, helper).unwrap().map(|peer| {
                let name = format!("{prefix}/{}-{}", helper.min(peer), helper.max(peer));
                let seed = MaskSeed::from_bytes(Stream::new(&name).draw_bytes());
                if helper < peer {
                    self.compare_value(&name, "seed_id", &seed.get_id().to_le_bytes());
                }
                seed
            });
            let contribution =
                compute_contribution(key.get_share(helper), &context, [&first, &second]).unwrap();
            self.compare_value(&format!("{prefix}/{helper}"), "contribution", &contribution);
            contribution
        });
        let share = combine_contributions(key.curve, &key.commitments, target, &contributions);
        self.compare_value(&prefix, "share", &share.unwrap());
    }

    /// Returns the initiator's and the responder's end.
    fn compare_setup(&mut self, prefix: &str, kind: VoleKind) -> [PairSetup; 2] {
        let context = Stream::new(prefix).draw_bytes();
        let name = format!("{prefix}/offer");
        let (initiator, offer) = SetupInitiator::start(&context, kind, &mut Stream::new(&name));
        compare_fields!(self, &name, &offer, SetupOffer { seed_commitment, kind, base_ot_request });
        let name = format!("{prefix}/reply");
        let (responder, reply) =
            SetupResponder::start(&context, kind, &offer, &mut Stream::new(&name)).unwrap();
        compare_fields!(
            self,
            &name,
            &reply,
            SetupReply {
                offer_id,
                nonce,
                seed_contribution,
                base_ot_response,
                extension,
                seed_trees
            }
        );
        let name = format!("{prefix}/confirmation");
        let (setup, confirmation) = initiator.finish(&reply, &mut Stream::new(&name)).unwrap();
        compare_fields!(
            self,
            &name,
            &confirmation,
            SetupConfirmation { setup_id, seed_contribution, salt, seed_trees }
        );
        [setup, responder.finish(&confirmation).unwrap()]
    }

    fn compare_vole(
        &mut self,
        prefix: &str,
        [receiver, sender]: [&Arc<PairSetup>; 2],
    ) -> (ReceiverVole, SenderVole) {
        let (pending, request) =
            request_vole(receiver, &mut Stream::new(&format!("{prefix}/request"))).unwrap();
        self.compare_value(prefix, "request", &request);
        let name = format!("{prefix}/response");
        let (sender_half, response) =
            answer_vole_request(sender, &request, &mut Stream::new(&name)).unwrap();
        compare_fields!(self, &name, &response, VoleResponse { number, message });
        let mut stream = Stream::new(&format!("{prefix}/gadget"));
        (pending.finish(&response, &mut stream).unwrap(), sender_half)
    }

    fn compare_signing(
        &mut self,
        prefix: &str,
        key: &SharedKey,
        path: &[u32],
        setups: &ByRoute<Arc<PairSetup>>,
    ) {
        let mut stream = Stream::new(prefix);
        let [attempt, chain_code, digest] = [(); 3].map(|()| stream.draw_bytes());
        let public_key = key.commitments.get_public_key();
        let target =
            derive_target(Scheme::EcdsaSecp256k1, &public_key, &chain_code, path, &Tweak::None);
        let quorum = build_quorum([1, 3, 5]);
        let request = SigningRequest { attempt, quorum, target: target.unwrap(), digest };
        let list_routes = |own| get_peers(quorum, own).unwrap().map(|peer| (own, peer));

        let (mut round1, mut sender_halves) = (ByRoute::new(), ByRoute::new());
        let signers = quorum.get_indexes().map(|own| {
            let voles = list_routes(own).map(|(own, peer)| {
                let ends = [&setups[&(own, peer)], &setups[&(peer, own)]];
                let (receiver_half, sender_half) =
                    self.compare_vole(&format!("{prefix}/vole/{own}-{peer}"), ends);
                sender_halves.insert((peer, own), sender_half);
                receiver_half
            });
            let mut stream = Stream::new(&format!("{prefix}/round1/{own}"));
            let (signer, messages) =
                start_signing(&request, key.get_share(own), voles, &mut stream).unwrap();
            round1.extend(list_routes(own).into_iter().zip(messages));
            (own, signer)
        });
        for ((sender, recipient), message) in &round1 {
            compare_fields!(
                self,
                &format!("{prefix}/round1/{sender}-{recipient}"),
                message,
                Round1Message {
                    context,
                    session_nonce,
                    setup_id,
                    vole_number,
                    gadget_seed,
                    commitment
                }
            );
        }

        let mut round2 = ByRoute::new();
        let signers = signers.map(|(own, signer)| {
            let voles = list_routes(own).map(|route| sender_halves.remove(&route).unwrap());
            let (signer, messages) =
                signer.run_round2(select_incoming(&round1, quorum, own), voles).unwrap();
            round2.extend(list_routes(own).into_iter().zip(messages));
            (own, signer)
        });
        for ((sender, recipient), message) in &round2 {
            compare_fields!(
                self,
                &format!("{prefix}/round2/{sender}-{recipient}"),
                message,
                Round2Message {
                    session,
                    nonce_point,
                    mask_offset,
                    opening,
                    key_point,
                    output_points,
                    input_offsets
                }
            );
        }

        let fragments = signers.map(|(own, signer)| {
            let fragment = signer.run_round3(select_incoming(&round2, quorum, own)).unwrap();
            let name = format!("{prefix}/round3/{own}");
            compare_fields!(
                self,
                &name,
                &fragment,
                Fragment { nonce_point, numerator, denominator }
            );
            fragment
        });
        let signature = aggregate(&request, &fragments).unwrap();
        self.compare_value(prefix, "signature", &signature.bytes);
        self.compare_value(prefix, "recovery_id", &signature.recovery_id);
    }
}

/// One value per sender and recipient.
type ByRoute<T> = BTreeMap<(ShareIndex, ShareIndex), T>;

fn select_incoming<T>(messages: &ByRoute<T>, quorum: Quorum, recipient: ShareIndex) -> [&T; 2] {
    get_peers(quorum, recipient).unwrap().map(|sender| &messages[&(sender, recipient)])
}

#[test]
fn reproduce_sharing_transcripts() {
    run_on_real_backends(|_| {
        for curve in Curve::ALL {
            let mut transcript = load_sharing_transcript(curve);
            let created = transcript.compare_creation(curve);
            let reshared = transcript.compare_resharing(&created);
            transcript.compare_repair(&reshared);
            transcript.assert_complete();
        }
    });
}

#[test]
fn reproduce_ecdsa_transcript() {
    compare_ecdsa_transcript("ecdsa.txt", VoleKind::Binary);
}

#[test]
fn reproduce_base16_ecdsa_transcript() {
    compare_ecdsa_transcript("ecdsa-base16.txt", VoleKind::Base16);
}

fn compare_ecdsa_transcript(file_name: &str, kind: VoleKind) {
    run_on_real_backends(|_| {
        let key = load_sharing_transcript(Curve::Secp256k1).compare_creation(Curve::Secp256k1);
        let mut transcript = Transcript::load_file(file_name);
        let mut setups = ByRoute::new();
        for [initiator, responder] in [[1, 3], [3, 5], [5, 1]].map(|pair| pair.map(build_index)) {
            let ends = transcript.compare_setup(&format!("setup/{initiator}-{responder}"), kind);
            let routes = [(initiator, responder), (responder, initiator)];
            setups.extend(routes.into_iter().zip(ends.map(Arc::new)));
        }
        transcript.compare_signing("root", &key, &[], &setups);
        transcript.compare_signing("child", &key, &[7, (1 << 31) - 1], &setups);
        transcript.assert_complete();
    });
}
