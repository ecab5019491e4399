//! The operations. Each validates its arguments, starts on the client's threads and returns a [`Call`].

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use keymend_client::{ClientOptions, NodeId, parse_cosignatures};
use keymend_wallet::Wallet;
use pyo3::prelude::*;

use crate::arguments::{SignRequest, extract_array, extract_text, parse_text};
use crate::batch::{Outcomes, parse_batch};
use crate::call::Call;
use crate::cluster::ClusterState;
use crate::cosigning::PreparedBatch;
use crate::error::{convert_error, reject_input};
use crate::identity::ClientKey;
use crate::keys::{Key, Signature};
use crate::runtime::{ProcessLocal, Runtime, Warnings, lock_mutex};
use crate::transaction::{
    SignedTransaction, parse_accounts, parse_cosigner_urls, parse_transaction,
};

/// With the clock skew, a longer call would outlive the latest expiry that nodes accept.
const MAX_TIMEOUT_S: f64 = 240.0;

/// A Rust client with its threads.
#[pyclass(frozen, module = "keymend._native")]
pub(crate) struct Client {
    /// `None` once the client is closed.
    inner: ProcessLocal<Mutex<Option<(Wallet, Runtime)>>>,
    warnings: Arc<Warnings>,
}

/// A listing in progress. Freeing it cancels its requests.
#[pyclass(frozen, module = "keymend._native")]
pub(crate) struct KeyScan(ProcessLocal<Arc<tokio::sync::Mutex<keymend_client::KeyScan>>>);

impl Client {
    fn start_call<T, F>(
        &self,
        build_operation: impl FnOnce(keymend_client::Client) -> F,
    ) -> PyResult<Call>
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
        F: Future<Output = keymend_client::Result<T>> + Send + 'static,
    {
        self.start_wallet_call(|wallet| {
            let operation = build_operation(wallet.get_client().clone());
            async { Ok(operation.await?) }
        })
    }

    fn start_wallet_call<T, F>(&self, build_operation: impl FnOnce(&Wallet) -> F) -> PyResult<Call>
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
        F: Future<Output = keymend_wallet::Result<T>> + Send + 'static,
    {
        let inner = lock_mutex(self.inner.get_value()?);
        let (wallet, runtime) =
            inner.as_ref().ok_or_else(|| reject_input("the client is closed"))?;
        Ok(Call::start(runtime, self.warnings.clone(), build_operation(wallet)))
    }
}

#[pymethods]
impl Client {
    #[new]
    fn new(
        state: &ClusterState,
        cluster_file: Option<PathBuf>,
        client_key: &ClientKey,
        timeout_s: f64,
        cosigner_urls: &Bound<PyAny>,
    ) -> PyResult<Self> {
        let cosigners = parse_cosigner_urls(cosigner_urls)?;
        if !(timeout_s > 0.0 && timeout_s <= MAX_TIMEOUT_S) {
            return Err(reject_input(format_args!(
                "timeout_s {timeout_s} is outside 0 to {MAX_TIMEOUT_S}"
            )));
        }
        state
            .state
            .get_newest_layout()
            .ok_or_else(|| convert_error(keymend_client::Error::MissingLayout))?;
        let (timeout, warnings) = (Duration::from_secs_f64(timeout_s), Arc::<Warnings>::default());
        let options = ClientOptions { timeout, cluster_file, ..ClientOptions::default() };
        let runtime = Runtime::new(warnings.clone())?;
        let client = {
            let _guard = runtime.get_handle().enter();
            keymend_client::Client::new(state.state.clone(), Some(client_key.0.clone()), options)
        };
        let wallet = Wallet::new(client, cosigners);
        Ok(Self { inner: ProcessLocal::new(Mutex::new(Some((wallet, runtime)))), warnings })
    }

    /// Return whether this process has created the client, and has not stopped it.
    fn is_open(&self) -> bool {
        self.inner.get_value().is_ok_and(|inner| lock_mutex(inner).is_some())
    }

    /// Close the connections, and end the threads and the unfinished calls.
    fn stop_threads(&self) {
        if let Ok(inner) = self.inner.get_value() {
            let stopped = lock_mutex(inner).take();
            drop(stopped);
        }
    }

    fn update_cluster_file(&self) -> PyResult<Call> {
        self.start_call(|client| async move {
            client.flush_cluster_file().await;
            Ok(None::<()>)
        })
    }

    fn sign(&self, request: &Bound<PyAny>) -> PyResult<Call> {
        let request = SignRequest::from_object(request)?;
        self.start_call(|client| async move {
            let (request_id, arguments) = request.assign_id();
            let output = client.sign_with_id(request_id, arguments.clone()).await?;
            Signature::new((request_id, arguments), output)
        })
    }

    fn sign_batch(&self, requests: &Bound<PyAny>) -> PyResult<Call> {
        let (requests, rejections) = parse_batch(requests, SignRequest::from_object)?;
        self.start_call(|client| async move {
            let items: Vec<_> = requests.into_iter().map(SignRequest::assign_id).collect();
            let outputs = client.sign_batch_with_ids(items.clone()).await;
            let results =
                items.into_iter().zip(outputs).map(|(item, output)| Signature::new(item, output?));
            Ok(Outcomes { rejections, results: results.collect() })
        })
    }

    fn sign_transaction(
        &self,
        accounts: &Bound<PyAny>,
        format: &str,
        content: &Bound<PyAny>,
    ) -> PyResult<Call> {
        let (accounts, transaction) =
            (parse_accounts(accounts)?, parse_transaction(format, content)?);
        self.start_wallet_call(|wallet| {
            let wallet = wallet.clone();
            async move { wallet.sign_transaction(&accounts, &transaction).await.map(SignedTransaction) }
        })
    }

    fn prepare_batch(&self, requests: &Bound<PyAny>) -> PyResult<Call> {
        let requests = requests.try_iter()?.map(|request| SignRequest::from_object(&request?));
        let requests = requests.collect::<PyResult<Vec<_>>>()?;
        self.start_call(|client| async move {
            client
                .prepare_batch_with_ids(requests.into_iter().map(SignRequest::assign_id))
                .map(PreparedBatch)
        })
    }

    fn sign_prepared(&self, batch: &PreparedBatch, cosignatures: &Bound<PyAny>) -> PyResult<Call> {
        let cosignatures = parse_cosignatures(&extract_text("cosignatures", cosignatures)?);
        let (batch, cosignatures) =
            (batch.0.clone(), cosignatures.map_err(|error| reject_input(error.message))?);
        self.start_call(|client| async move {
            let outputs = client.sign_prepared(&batch, &cosignatures).await?;
            let request_ids = batch.get_items().iter().map(|item| item.request_id);
            let items = request_ids.zip(batch.list_arguments().cloned());
            Ok(Outcomes::from_results(
                items.zip(outputs).map(|(item, output)| Signature::new(item, output?)).collect(),
            ))
        })
    }

    fn create_key(
        &self,
        namespace: &Bound<PyAny>,
        scheme: &Bound<PyAny>,
        token: Option<&Bound<PyAny>>,
    ) -> PyResult<Call> {
        let (namespace, scheme) =
            (parse_text("namespace", namespace)?, parse_text("scheme", scheme)?);
        let token = token.map(|token| extract_array("token", token)).transpose()?;
        self.start_call(|client| async move {
            Ok(Key(match token {
                Some(token) => client.create_key_with_token(namespace, scheme, token).await?,
                None => client.create_key(namespace, scheme).await?,
            }))
        })
    }

    fn create_keys(
        &self,
        namespace: &Bound<PyAny>,
        scheme: &Bound<PyAny>,
        count: i64,
    ) -> PyResult<Call> {
        let (namespace, scheme) =
            (parse_text("namespace", namespace)?, parse_text("scheme", scheme)?);
        let count = count
            .try_into()
            .map_err(|_| reject_input(format_args!("count {count} is negative")))?;
        self.start_call(|client| async move {
            Ok(Outcomes::from_results(wrap_keys(
                client.create_keys(namespace, scheme, count).await,
            )))
        })
    }

    fn get_or_create_key(
        &self,
        namespace: &Bound<PyAny>,
        name: &Bound<PyAny>,
        scheme: &Bound<PyAny>,
    ) -> PyResult<Call> {
        let (namespace, name) = (parse_text("namespace", namespace)?, parse_text("name", name)?);
        let scheme = parse_text("scheme", scheme)?;
        self.start_call(|client| async move {
            client.get_or_create_key(namespace, &name, scheme).await.map(Key)
        })
    }

    fn get_key_by_name(&self, namespace: &Bound<PyAny>, name: &Bound<PyAny>) -> PyResult<Call> {
        let (namespace, name) = (parse_text("namespace", namespace)?, parse_text("name", name)?);
        self.start_call(
            |client| async move { client.get_key_by_name(namespace, &name).await.map(Key) },
        )
    }

    fn get_key(&self, key_id: &Bound<PyAny>) -> PyResult<Call> {
        let key_id = parse_text("key_id", key_id)?;
        self.start_call(|client| async move { client.get_key(key_id).await.map(Key) })
    }

    fn refresh_key(&self, key_id: &Bound<PyAny>) -> PyResult<Call> {
        let key_id = parse_text("key_id", key_id)?;
        self.start_call(|client| async move { client.refresh_key(key_id).await.map(Key) })
    }

    fn refresh_keys(&self, key_ids: &Bound<PyAny>) -> PyResult<Call> {
        let (key_ids, rejections) = parse_batch(key_ids, |key_id| parse_text("key_id", key_id))?;
        self.start_call(|client| async move {
            Ok(Outcomes { rejections, results: wrap_keys(client.refresh_keys(&key_ids).await) })
        })
    }

    fn scan_keys(&self, namespace: Option<&Bound<PyAny>>) -> PyResult<Call> {
        let namespace = namespace.map(|text| parse_text("namespace", text)).transpose()?;
        self.start_call(|client| async move {
            Ok(KeyScan(ProcessLocal::new(Arc::new(client.scan_keys(namespace)?.into()))))
        })
    }

    /// The result is `None` after the last page.
    fn fetch_page(&self, scan: &KeyScan) -> PyResult<Call> {
        let scan = scan.0.get_value()?.clone();
        self.start_call(|_| async move {
            let keys = scan.lock().await.fetch_page().await?;
            Ok(keys.map(|keys| Vec::from_iter(keys.into_iter().map(Key))))
        })
    }

    /// The result is JSON text.
    fn get_node_status(&self, node_id: &Bound<PyAny>) -> PyResult<Call> {
        let node_id: u32 =
            node_id.extract().map_err(|error| reject_input(format_args!("node_id: {error}")))?;
        self.start_call(|client| async move {
            let status = client.get_node_status(NodeId(node_id)).await?;
            Ok(serde_json::to_string(&status).expect("the status was decoded from JSON"))
        })
    }
}

fn wrap_keys(
    results: Vec<keymend_client::Result<keymend_client::Key>>,
) -> Vec<keymend_client::Result<Key>> {
    results.into_iter().map(|result| result.map(Key)).collect()
}
