//! Signs transactions with a client, after its co-signers have approved them.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use keymend_client::{
    Client, Cosignature, EffectiveStatus, ErrorCode, KeyId, SignatureOutput, parse_cosignatures,
};
use keymend_http::Endpoint;
use keymend_types::api::{MAX_BATCH_SIZE, RequestError};
use keymend_types::key::KeyDescriptor;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use crate::cosigning::{COSIGN_ROUTE, CosignRequest, CosignResponse, Credential, call_cosigner};
use crate::error::{Error, Result, reject_field};
use crate::{Account, AccountKey, SignedTransaction, SigningPlan, Transaction};

/// Bounds the cache to about 100 MB.
const MAX_CACHED_KEY_COUNT: usize = 400_000;
const CONCURRENT_READ_COUNT: usize = 64;
/// A longer PSBT is planned on another thread, because that can take seconds.
const MAX_INLINE_BYTES: usize = 8 << 10;

#[derive(Clone, Debug)]
struct CachedKey {
    /// A key ID proves its descriptor, so this never becomes outdated.
    descriptor: KeyDescriptor,
    /// Whether the last read or signature has shown that the key, or the client, may not sign.
    is_restricted: bool,
}

/// A client that signs whole transactions. Clones are cheap and share their connections.
#[derive(Clone, Debug)]
pub struct Wallet {
    client: Client,
    cosigners: Arc<[Endpoint]>,
    descriptors: Arc<Mutex<HashMap<KeyId, CachedKey>>>,
}

impl Wallet {
    /// Returns a wallet for which each of `cosigners` must approve every transaction.
    ///
    /// `client` needs the permissions `read` and `sign`. Its timeout applies to each step: reading
    /// a key for the first time, asking the co-signers, and signing.
    pub fn new(client: Client, cosigners: Vec<Endpoint>) -> Self {
        Self { client, cosigners: cosigners.into(), descriptors: Arc::default() }
    }

    /// Returns the client.
    pub fn get_client(&self) -> &Client {
        &self.client
    }

    /// Returns the public values of `account`. They do not show whether the key can still sign.
    pub async fn fetch_account_key(&self, account: Account) -> Result<AccountKey> {
        let cached = self.descriptors.lock().get(&account.key_id).map(|key| key.descriptor.clone());
        let descriptor = match cached {
            Some(descriptor) => descriptor,
            None => self.read_key(account.key_id).await?.0,
        };
        Ok(AccountKey { account, descriptor })
    }

    /// Updates the cache. Also returns the code with which the nodes would refuse a signature.
    async fn read_key(&self, key_id: KeyId) -> Result<(KeyDescriptor, Option<ErrorCode>)> {
        let key = self.client.get_key(key_id).await?;
        let code = match key.status {
            EffectiveStatus::Frozen => Some(ErrorCode::Frozen),
            EffectiveStatus::Disabled | EffectiveStatus::PendingDestruction => {
                Some(ErrorCode::KeyDisabled)
            }
            _ => None,
        };
        let (descriptor, mut descriptors) = (&key.record.descriptor, self.descriptors.lock());
        if descriptors.len() >= MAX_CACHED_KEY_COUNT {
            descriptors.clear();
        }
        descriptors.insert(
            key_id,
            CachedKey { descriptor: descriptor.clone(), is_restricted: code.is_some() },
        );
        Ok((descriptor.clone(), code))
    }

    /// Fails if a signer is still restricted, before a co-signer counts what the nodes would refuse.
    async fn check_restrictions(&self, key_ids: &BTreeSet<KeyId>) -> Result<()> {
        for key_id in key_ids {
            let is_restricted =
                self.descriptors.lock().get(key_id).is_some_and(|key| key.is_restricted);
            if is_restricted && let (_, Some(code)) = self.read_key(*key_id).await? {
                let status = if code == ErrorCode::Frozen { "frozen" } else { "disabled" };
                let error = RequestError::new(code, format!("key_id {key_id} is {status}"));
                return Err(Error::Cluster(error.into()));
            }
        }
        Ok(())
    }

    async fn sign_with_cosigners(
        &self,
        keys: &[AccountKey],
        transaction: &Transaction,
        plan: &SigningPlan,
    ) -> Result<Vec<SignatureOutput>> {
        let key_ids = plan.arguments.iter().map(|arguments| arguments.key_id).collect();
        self.check_restrictions(&key_ids).await?;
        let batch = self.client.prepare_batch(plan.arguments.clone())?;
        let request = CosignRequest::new(batch, keys, transaction.clone());
        let cosignatures = self.request_cosignatures(&request).await?;
        let results = self.client.sign_prepared(&request.batch, &cosignatures).await;
        let outputs =
            results.and_then(|results| results.into_iter().collect::<Result<Vec<_>, _>>());
        let code = outputs.as_ref().err().and_then(keymend_client::Error::get_code);
        if let Some(ErrorCode::Frozen | ErrorCode::KeyDisabled | ErrorCode::Unauthenticated) = code
        {
            let mut descriptors = self.descriptors.lock();
            for key_id in key_ids {
                descriptors.entry(key_id).and_modify(|key| key.is_restricted = true);
            }
        }
        Ok(outputs?)
    }

    /// Returns the public values of each distinct element of `accounts`, in sorted order.
    pub async fn fetch_account_keys(&self, accounts: &[Account]) -> Result<Vec<AccountKey>> {
        if !(1..=MAX_BATCH_SIZE).contains(&accounts.len()) {
            let problem = format!("there are {}; expected 1 to {MAX_BATCH_SIZE}", accounts.len());
            return Err(reject_field("accounts", problem));
        }
        // A transaction's approval ID depends on the sequence of its signing requests.
        let mut accounts = accounts.to_vec();
        accounts.sort();
        accounts.dedup();
        let reads = stream::iter(accounts).map(|account| self.fetch_account_key(account));
        reads.buffered(CONCURRENT_READ_COUNT).try_collect().await
    }

    /// Signs `transaction` with `accounts`, and returns it with the verified signatures.
    ///
    /// Ethereum takes one account. In a PSBT, every input is signed that belongs to an account, or to
    /// a child of its key that the input's BIP-32 derivation names. After any error, the call can be
    /// repeated: a co-signer counts the same transaction once.
    pub async fn sign_transaction(
        &self,
        accounts: &[Account],
        transaction: &Transaction,
    ) -> Result<SignedTransaction> {
        let keys = self.fetch_account_keys(accounts).await?;
        let plan = match transaction {
            Transaction::Psbt(bytes) if bytes.len() > MAX_INLINE_BYTES => {
                let (keys, transaction) = (keys.clone(), transaction.clone());
                let planning = spawn_blocking(move || SigningPlan::new(&keys, &transaction));
                planning.await.expect("it does not panic")
            }
            _ => SigningPlan::new(&keys, transaction),
        }?;
        if !self.cosigners.is_empty() {
            let outputs = self.sign_with_cosigners(&keys, transaction, &plan).await?;
            return Ok(plan.insert_signatures(&outputs));
        }
        let results = if let [arguments] = &plan.arguments[..] {
            // The client combines concurrent single calls.
            vec![self.client.sign(arguments.clone()).await]
        } else {
            self.client.sign_batch(plan.arguments.clone()).await
        };
        Ok(plan.insert_signatures(&results.into_iter().collect::<Result<Vec<_>, _>>()?))
    }

    /// Returns the answer of each co-signer, unverified. A final refusal takes precedence over a
    /// pending approval, and that over an outage.
    pub async fn request_cosignatures(&self, request: &CosignRequest) -> Result<Vec<Cosignature>> {
        let body = Bytes::from(serde_json::to_vec(request).expect("it has only string keys"));
        let credential = Credential::new(&body, |hash| self.client.sign_cosigner_request(hash))?;
        let (body, credential, timeout) = (&body, &credential, self.client.get_timeout());
        let requests = self.cosigners.iter().map(|cosigner| async move {
            let response: CosignResponse =
                call_cosigner(cosigner, COSIGN_ROUTE, credential, body.clone(), timeout).await?;
            parse_cosignatures(&response.cosignature).map_err(|error| {
                Error::CosignerUnavailable(format!("co-signer {cosigner}: {error}"))
            })
        });
        // Every co-signer must see the request, so that all approval queues fill at once.
        let mut results = join_all(requests.collect::<Vec<_>>()).await;
        results.sort_by_key(|result| {
            let is_retryable = result.as_ref().is_err_and(Error::is_retryable);
            (is_retryable, !matches!(result, Err(Error::ApprovalPending { .. })))
        });
        Ok(results.into_iter().collect::<Result<Vec<_>>>()?.concat())
    }
}
