//! Finds the keys that can spend an input or an output of a PSBT.
//!
//! The origins in a PSBT are only hints: a key counts if it yields the actual output script.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;

use bitcoin::bip32::DerivationPath;
use bitcoin::key::TweakedPublicKey;
use bitcoin::psbt::{Input, Output};
use bitcoin::{CompressedPublicKey, Script, ScriptBuf, TapLeafHash, XOnlyPublicKey};
use keymend_client::{Scheme, Tweak};

use super::FORMAT;
use crate::error::{Result, reject_field};
use crate::{Account, AccountKey};

/// Bounds the time for one PSBT to a few seconds. 4,096 inputs of 2 keys need about 25,000 steps.
const MAX_DERIVATION_STEP_COUNT: usize = 100_000;

/// How one signature takes part in spending an output.
#[derive(Clone, Debug)]
pub(super) enum Spend {
    /// P2WPKH, alone or in P2SH.
    WitnessKey(CompressedPublicKey),
    /// A key of a P2WSH script, alone or in P2SH.
    WitnessScript(CompressedPublicKey),
    TaprootKey(Tweak),
    TaprootLeaf(XOnlyPublicKey, TapLeafHash),
}

/// A key at a path.
#[derive(Clone)]
struct ChildKey<'a> {
    root: &'a AccountKey,
    path: Vec<u32>,
}

impl ChildKey<'_> {
    fn get_account(&self) -> Account {
        Account { key_id: self.root.account.key_id, derivation_path: self.path.clone() }
    }

    fn build_taproot_script(&self, tweak: Tweak) -> Result<ScriptBuf> {
        let key = XOnlyPublicKey::from_slice(&self.root.derive_child_key(&self.path, tweak)?)
            .map_err(|error| reject_field("group_public_key", error))?;
        Ok(ScriptBuf::new_p2tr_tweaked(TweakedPublicKey::dangerous_assume_tweaked(key)))
    }
}

/// The children that the first keys of a request have at one origin.
#[derive(Default)]
struct Children<'a> {
    root_count: usize,
    by_public_key: HashMap<Vec<u8>, ChildKey<'a>>,
}

/// The accounts of one request.
pub(super) struct KeyFinder<'a> {
    keys: &'a [AccountKey],
    /// The accounts themselves, which need no origin.
    by_public_key: HashMap<Vec<u8>, ChildKey<'a>>,
    by_script: HashMap<ScriptBuf, (Account, Spend)>,
    /// By scheme and origin, so that a sweep of many keys derives each child once.
    children: RefCell<HashMap<(Scheme, Vec<u32>), Children<'a>>>,
    step_count: Cell<usize>,
}

impl<'a> KeyFinder<'a> {
    pub(super) fn new(keys: &'a [AccountKey]) -> Result<Self> {
        let (mut by_public_key, mut by_script) = (HashMap::new(), HashMap::new());
        for root in keys {
            root.check_scheme("Bitcoin", &[Scheme::EcdsaSecp256k1, Scheme::Bip340])?;
            let child = ChildKey { root, path: root.account.derivation_path.clone() };
            let public_key = root.derive_public_key()?;
            if root.descriptor.scheme == Scheme::Bip340 {
                // An imported key can already be an output key.
                for tweak in [Tweak::TaprootKeyPath, Tweak::None] {
                    let spend = (root.account.clone(), Spend::TaprootKey(tweak));
                    by_script.insert(child.build_taproot_script(tweak)?, spend);
                }
            } else {
                let key = CompressedPublicKey::from_slice(&public_key)
                    .map_err(|error| reject_field("group_public_key", error))?;
                let script = ScriptBuf::new_p2wpkh(&key.wpubkey_hash());
                for script in [script.to_p2sh(), script] {
                    by_script.insert(script, (root.account.clone(), Spend::WitnessKey(key)));
                }
            }
            by_public_key.insert(public_key, child);
        }
        Ok(Self {
            keys,
            by_public_key,
            by_script,
            children: RefCell::default(),
            step_count: Cell::new(0),
        })
    }

    /// Returns the signatures that the accounts or their children contribute to spending `script`.
    pub(super) fn list_spends(
        &self,
        input: &Input,
        script: &Script,
    ) -> Result<Vec<(Account, Spend)>> {
        if let Some(spend) = self.by_script.get(script) {
            return Ok(vec![spend.clone()]);
        }
        if script.is_p2tr() {
            return self.list_taproot_spends(input, script);
        }
        let is_spent = |program: ScriptBuf| program == *script || program.to_p2sh() == *script;
        let has_script =
            input.witness_script.as_ref().is_some_and(|inner| is_spent(inner.to_p2wsh()));
        let mut spends = Vec::new();
        for (key, (_, path)) in &input.bip32_derivation {
            let key = CompressedPublicKey(*key);
            let spend = match is_spent(ScriptBuf::new_p2wpkh(&key.wpubkey_hash())) {
                true => Spend::WitnessKey(key),
                false if has_script => Spend::WitnessScript(key),
                false => continue,
            };
            let child = self.find_child(&key.to_bytes(), Some(path))?;
            spends.extend(child.map(|child| (child.get_account(), spend)));
        }
        // An account itself needs no origin.
        let instructions = input.witness_script.iter().flat_map(|inner| inner.instructions());
        for instruction in instructions.map_while(|result| result.ok()).filter(|_| has_script) {
            let bytes = instruction.push_bytes().map_or(&[][..], |bytes| bytes.as_bytes());
            if let Some(account) = self.by_public_key.get(bytes).map(ChildKey::get_account)
                && let Ok(key) = CompressedPublicKey::from_slice(bytes)
                && spends.iter().all(|(other, _)| *other != account)
            {
                spends.push((account, Spend::WitnessScript(key)));
            }
        }
        Ok(spends)
    }

    /// Returns whether an origin or the internal key of `input` is that of an account or its child.
    pub(super) fn has_own_origin(&self, input: &Input) -> Result<bool> {
        let ecdsa_keys = (input.bip32_derivation.iter())
            .map(|(key, (_, path))| (key.serialize().to_vec(), Some(path)));
        let taproot_keys = (input.tap_key_origins.iter())
            .map(|(key, (_, (_, path)))| (key.serialize().to_vec(), Some(path)));
        let internal_key = input.tap_internal_key.map(|key| (key.serialize().to_vec(), None));
        for (key, path) in ecdsa_keys.chain(taproot_keys).chain(internal_key) {
            if self.find_child(&key, path)?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Prefers the key path, which needs no other signature.
    fn list_taproot_spends(&self, input: &Input, script: &Script) -> Result<Vec<(Account, Spend)>> {
        let tweak = input.tap_merkle_root.map_or(Tweak::TaprootKeyPath, |root| {
            Tweak::TaprootMerkleRoot(*AsRef::<[u8; 32]>::as_ref(&root))
        });
        let internal_key = input.tap_internal_key.iter().map(|key| (key, &[][..], None));
        let origins = (input.tap_key_origins.iter())
            .map(|(key, (leaves, (_, path)))| (key, &leaves[..], Some(path)));
        let mut spends = Vec::new();
        for (key, leaves, path) in origins.chain(internal_key) {
            let Some(child) = self.find_child(&key.serialize(), path)? else { continue };
            if child.build_taproot_script(tweak)? == *script {
                return Ok(vec![(child.get_account(), Spend::TaprootKey(tweak))]);
            }
            let spend_leaf = |leaf: &_| (child.get_account(), Spend::TaprootLeaf(*key, *leaf));
            spends.extend(leaves.iter().map(spend_leaf));
        }
        Ok(spends)
    }

    /// Returns the account whose P2WPKH or BIP-86 address `script` is. No other key can spend it.
    pub(super) fn find_owner(&self, output: &Output, script: &Script) -> Result<Option<Account>> {
        // Without a Merkle root, a witness script or a leaf, only those two kinds and P2SH can match.
        let origins = Input {
            bip32_derivation: output.bip32_derivation.clone(),
            tap_key_origins: output.tap_key_origins.clone(),
            ..Input::default()
        };
        Ok(self.list_spends(&origins, script)?.into_iter().find_map(
            |(account, spend)| match spend {
                Spend::WitnessKey(_) if script.is_p2wpkh() => Some(account),
                Spend::TaprootKey(Tweak::TaprootKeyPath) => Some(account),
                _ => None,
            },
        ))
    }

    /// Returns the child with `public_key`. The `origin` of an imported xpub can start at its master key.
    fn find_child(
        &self,
        public_key: &[u8],
        origin: Option<&DerivationPath>,
    ) -> Result<Option<ChildKey<'a>>> {
        if let Some(child) = self.by_public_key.get(public_key) {
            return Ok(Some(child.clone()));
        }
        let Some(origin) = origin.map(DerivationPath::to_u32_vec) else { return Ok(None) };
        let scheme = if public_key.len() == 32 { Scheme::Bip340 } else { Scheme::EcdsaSecp256k1 };
        let mut cache = self.children.borrow_mut();
        let Children { root_count, by_public_key } =
            cache.entry((scheme, origin.clone())).or_default();
        while !by_public_key.contains_key(public_key)
            && let Some(root) = self.keys.get(*root_count)
        {
            *root_count += 1;
            if root.descriptor.scheme != scheme {
                continue;
            }
            let depth = usize::from(root.descriptor.get_xpub_position()[0]);
            let suffix = origin.get(depth..).filter(|_| depth > 0);
            for path in suffix.into_iter().chain([&origin[..]]) {
                self.step_count.set(self.step_count.get() + path.len() + 1);
                if self.step_count.get() > MAX_DERIVATION_STEP_COUNT {
                    let problem = format!(
                        "its key origins need more than {MAX_DERIVATION_STEP_COUNT} derivation steps; pass each child as KEY_ID/m/0/1"
                    );
                    return Err(reject_field(FORMAT, problem));
                }
                // A hardened path belongs to another signer.
                if let Ok(key) = root.derive_child_key(path, Tweak::None) {
                    by_public_key.entry(key).or_insert(ChildKey { root, path: path.to_vec() });
                }
            }
        }
        Ok(by_public_key.get(public_key).cloned())
    }
}
