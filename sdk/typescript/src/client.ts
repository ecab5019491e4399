import { createInputError, type ErrorBody, KeymendError } from "./error.js";
import { createNativeClient, encodeArgument, executeOperation, type NativeClient } from "./native.js";
import type * as Api from "./types.js";

type ItemResult = { request_id: string } & (
  | { result: { signature: string; public_key: string; recovery_id?: number; der?: string } }
  | { error: ErrorBody }
);

/**
 * A client of one cluster. Every failure is a {@link KeymendError}. It keeps no process alive.
 *
 * After any error, a transaction can be submitted again: a co-signer counts it once.
 */
export class Client {
  readonly #native: NativeClient;

  /** Reads the files. It connects to each node when it first needs it. */
  constructor(options: Api.ClientOptions) {
    this.#native = createNativeClient(options);
  }

  /** Creates a key, which is durable when this returns. */
  createKey(namespace: string, scheme: Api.Scheme): Promise<Api.Key> {
    return executeOperation(this.#native, { create_key: { namespace, scheme } });
  }

  /** Returns the one key that has `name` in `namespace`, and creates it if there is none. */
  getOrCreateKey(namespace: string, name: string, scheme: Api.Scheme): Promise<Api.Key> {
    return executeOperation(this.#native, { get_or_create_key: { namespace, name, scheme } });
  }

  getKeyByName(namespace: string, name: string): Promise<Api.Key> {
    return executeOperation(this.#native, { get_key_by_name: { namespace, name } });
  }

  getKey(account: Api.Account): Promise<Api.Key> {
    return executeOperation(this.#native, { get_key: { account } });
  }

  /** Signs, and verifies the signature under the key that the key ID proves. */
  async sign(request: Api.SignRequest): Promise<Api.Signature> {
    const [result] = (await this.signBatch([request])) as [Api.Signature | KeymendError];
    if (result instanceof KeymendError) {
      throw result;
    }
    return result;
  }

  /** Returns a signature or an error for each of 1 to 4,096 requests. If one is malformed, it signs none. */
  async signBatch(requests: readonly Api.SignRequest[]): Promise<(Api.Signature | KeymendError)[]> {
    const operation = { sign: { items: encodeArgument("requests", () => requests.map(encodeItem)) } };
    const { results } = await executeOperation<{ results: ItemResult[] }>(this.#native, operation);
    return results.map(decodeResult);
  }

  /** Signs an encoded unsigned transaction, or the complete fields of `eth_signTransaction`. */
  async signEthereumTransaction(
    account: Api.Account,
    transaction: Api.Hex | Uint8Array | Record<string, unknown>,
  ): Promise<Api.SignedTransaction<Api.Hex>> {
    return this.#signTransaction(account, { ethereum_transaction: transaction });
  }

  /** Returns `r`, `s` and `v`. */
  async signTypedData(account: Api.Account, typedData: Api.TypedData): Promise<Api.Hex> {
    return (await this.#signTransaction<Api.Hex>(account, { typed_data: typedData })).signed;
  }

  /** Signs `message` with the prefix of EIP-191. A string is UTF-8 text, even if it starts with `0x`. */
  async signPersonalMessage(account: Api.Account, message: string | Uint8Array): Promise<Api.Hex> {
    const bytes = encodeArgument("message", () => Buffer.from(message));
    return (await this.#signTransaction<Api.Hex>(account, { personal_message: bytes })).signed;
  }

  /** Signs each segwit or Taproot input of `accounts` and their children. A string is base64. */
  async signPsbt(
    accounts: Api.Account | readonly Api.Account[],
    psbt: string | Uint8Array,
  ): Promise<Api.SignedTransaction> {
    return this.#signTransaction(accounts, { psbt: encodeBase64(psbt) });
  }

  /** Adds the signatures of `accounts` to a serialized transaction. A string is base64. */
  async signSolanaTransaction(
    accounts: Api.Account | readonly Api.Account[],
    transaction: string | Uint8Array,
  ): Promise<Api.SignedTransaction> {
    return this.#signTransaction(accounts, { solana_transaction: encodeBase64(transaction) });
  }

  /** Adds newer changes to the cluster file. A client does this every 5 s, so only a short process needs it. */
  async updateClusterFile(): Promise<void> {
    await executeOperation(this.#native, "update_cluster_file");
  }

  async #signTransaction<Text extends string>(
    accounts: Api.Account | readonly Api.Account[],
    transaction: object,
  ): Promise<Api.SignedTransaction<Text>> {
    const operation = { sign: { accounts: [accounts].flat(), transaction } };
    type Body = { signed: Text; transaction_id?: string; raw_transaction?: string };
    const body = await executeOperation<Body>(this.#native, operation);
    return { signed: body.signed, transactionId: body.transaction_id, rawTransaction: body.raw_transaction };
  }
}

function encodeItem(request: Api.SignRequest): object {
  const { keyId, message, digest, derivationPath, tweak, merkleRoot, requestId, ...others } = request;
  // A misspelled `derivationPath` must not select the root key.
  for (const name of Object.keys(others)) {
    throw createInputError(`a signing request has no field ${JSON.stringify(name)}`);
  }
  // The native module would decode a string as hex.
  if (![message, digest].every((bytes) => bytes === undefined || bytes instanceof Uint8Array)) {
    throw createInputError("message and digest must have the type Uint8Array");
  }
  const derivation = { derivation_path: derivationPath, tweak, merkle_root: merkleRoot };
  return { key_id: keyId, message, digest, request_id: requestId, ...derivation };
}

function decodeResult(item: ItemResult): Api.Signature | KeymendError {
  if ("error" in item) {
    return new KeymendError(item.error);
  }
  const { signature, public_key, recovery_id, der } = item.result;
  return {
    requestId: item.request_id,
    signature: Buffer.from(signature, "hex"),
    publicKey: Buffer.from(public_key, "hex"),
    recoveryId: recovery_id,
    der: der === undefined ? undefined : Buffer.from(der, "hex"),
  };
}

function encodeBase64(value: string | Uint8Array): string {
  return typeof value === "string" ? value : encodeArgument("the transaction", () => Buffer.from(value).toString("base64"));
}

/** Returns the address of `account` on a chain, if the key has that chain's scheme and can sign. */
export async function fetchAddress<Field extends "ethereumAddress" | "solanaAddress">(
  client: Client,
  account: Api.Account,
  field: Field,
): Promise<NonNullable<Api.Key[Field]>> {
  const key = await client.getKey(account);
  const address = key[field];
  if (address === undefined) {
    throw createInputError(`key ${key.keyId} has no ${field}: its scheme is ${key.scheme}, and its status ${key.status}`);
  }
  return address;
}
