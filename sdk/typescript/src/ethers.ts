/** An ethers signer. */

import * as ethers from "ethers";
import { type Client, fetchAddress } from "./client.js";
import { createInputError } from "./error.js";
import type { Account, Hex, TypedData } from "./types.js";

/** A signer for ethers 6. It signs no EIP-7702 authorization. */
export class KeymendEthersSigner extends ethers.AbstractSigner {
  readonly #client: Client;
  readonly #account: Account;
  #address: string | undefined;

  constructor(client: Client, account: Account, provider: ethers.Provider | null = null) {
    super(provider);
    this.#client = client;
    this.#account = account;
  }

  connect(provider: ethers.Provider | null): KeymendEthersSigner {
    return new KeymendEthersSigner(this.#client, this.#account, provider);
  }

  async getAddress(): Promise<string> {
    return (this.#address ??= await fetchAddress(this.#client, this.#account, "ethereumAddress"));
  }

  async signTransaction(request: ethers.TransactionRequest): Promise<string> {
    const { from, to, ...fields } = ethers.copyRequest(request);
    const resolve = async (address: ethers.AddressLike | undefined): Promise<string | null> =>
      address === undefined ? null : ethers.resolveAddress(address, this);
    const [sender, address] = [await resolve(from), await this.getAddress()];
    if (sender !== null && sender !== address) {
      throw createInputError(`from is ${sender}, but the account is ${address}`);
    }
    const transaction = ethers.Transaction.from({ ...fields, to: await resolve(to) });
    const { signed } = await this.#client.signEthereumTransaction(this.#account, transaction.unsignedSerialized as Hex);
    // Unlike `signed`, the serialization includes any blobs.
    transaction.signature = ethers.Transaction.from(signed).signature;
    return transaction.serialized;
  }

  signMessage(message: string | Uint8Array): Promise<string> {
    return this.#client.signPersonalMessage(this.#account, message);
  }

  async signTypedData(
    domain: ethers.TypedDataDomain,
    types: Record<string, ethers.TypedDataField[]>,
    value: Record<string, unknown>,
  ): Promise<string> {
    const resolveName = async (name: string): Promise<string> => ethers.resolveAddress(name, this);
    const resolved = await ethers.TypedDataEncoder.resolveNames(domain, types, value, resolveName);
    const payload = ethers.TypedDataEncoder.getPayload(resolved.domain, types, resolved.value as typeof value) as TypedData;
    return this.#client.signTypedData(this.#account, payload);
  }
}
