/** A viem account. */

import { type LocalAccount, parseTransaction, serializeTransaction, type Signature, toBytes } from "viem";
import { toAccount } from "viem/accounts";
import { type Client, fetchAddress } from "./client.js";
import type { Account, TypedData } from "./types.js";

/** Returns an account for `createWalletClient`. It signs no raw hash and no EIP-7702 authorization. */
export async function toViemAccount(client: Client, account: Account): Promise<LocalAccount> {
  return toAccount({
    address: await fetchAddress(client, account, "ethereumAddress"),
    signMessage({ message }) {
      if (typeof message === "string") {
        return client.signPersonalMessage(account, message);
      }
      return client.signPersonalMessage(account, typeof message.raw === "string" ? toBytes(message.raw) : message.raw);
    },
    async signTransaction(transaction, options) {
      const serialize = options?.serializer ?? serializeTransaction;
      // The signature covers the hashes of blobs, and not the blobs.
      const signable = transaction.type === "eip4844" ? { ...transaction, sidecars: false } : transaction;
      const { signed } = await client.signEthereumTransaction(account, await serialize(signable));
      return serialize(transaction, parseTransaction(signed) as Signature);
    },
    signTypedData(definition) {
      const { domain, types, primaryType, message } = definition as Partial<TypedData>;
      return client.signTypedData(account, { domain: domain ?? {}, types: types ?? {}, primaryType, message } as TypedData);
    },
  });
}
