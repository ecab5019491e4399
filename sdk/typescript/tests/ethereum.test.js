import assert from "node:assert/strict";
import { test } from "node:test";
import * as ethers from "ethers";
import { KeymendEthersSigner } from "keymend/ethers";
import { toViemAccount } from "keymend/viem";
import * as viem from "viem";
import { foundry } from "viem/chains";
import { client, settings } from "./settings.js";

const { chainUrl, gatewayUrl, ecdsaKeyId, ethereumRecipient: recipient, token } = settings;
const thief = `0x${"cd".repeat(20)}`;
const sender = (await client.getKey(ecdsaKeyId)).ethereumAddress;
const chain = viem.createPublicClient({ chain: foundry, transport: viem.http(chainUrl), pollingInterval: 20 });
const abi = [
  ...viem.erc20Abi,
  ...viem.parseAbi([
    "function nonces(address) view returns (uint256)",
    "function permit(address, address, uint256, uint256, uint8, bytes32, bytes32)",
  ]),
];
const readToken = (functionName, ...args) => chain.readContract({ address: token, abi, functionName, args });
const fetchBalances = async (address) => [await chain.getBalance({ address }), await readToken("balanceOf", address)];
const waitForSuccess = async (hash) => assert.equal((await chain.waitForTransactionReceipt({ hash })).status, "success");

function wrapViem(account, url) {
  const wallet = viem.createWalletClient({ account, chain: foundry, transport: viem.http(url) });
  return {
    sendEther: (to, value, fields) => wallet.sendTransaction({ to, value, ...fields }),
    callToken: (functionName, ...args) => wallet.writeContract({ address: token, abi, functionName, args }),
    signMessage: (message) => wallet.signMessage({ message }),
    signPermit: (domain, types, message) => wallet.signTypedData({ domain, types, primaryType: "Permit", message }),
  };
}

function wrapEthers(signer) {
  return {
    sendEther: async (to, value, fields) => (await signer.sendTransaction({ to, value, ...fields })).hash,
    callToken: async (name, ...args) => (await new ethers.Contract(token, abi, signer)[name](...args)).hash,
    signMessage: (message) => signer.signMessage(message),
    signPermit: (domain, types, message) => signer.signTypedData(domain, types, message),
  };
}

// The default cache would repeat a nonce on a chain that mines at once.
const connectEthers = (url) => new ethers.JsonRpcProvider(url, undefined, { cacheTimeout: -1, pollingInterval: 20 });
const wallets = {
  "viem with the SDK": async () => wrapViem(await toViemAccount(client, ecdsaKeyId), chainUrl),
  "viem with the gateway": async () => wrapViem(sender, gatewayUrl),
  "ethers with the SDK": async () => wrapEthers(new KeymendEthersSigner(client, ecdsaKeyId, connectEthers(chainUrl))),
  "ethers with the gateway": async () => wrapEthers(await connectEthers(gatewayUrl).getSigner()),
};

for (const [name, createWallet] of Object.entries(wallets)) {
  test(`${name} withdraws only what the rules allow`, async () => {
    const [wallet, [ether, tokens]] = [await createWallet(), await fetchBalances(recipient)];
    await waitForSuccess(await wallet.sendEther(recipient, 1n));
    await waitForSuccess(await wallet.sendEther(recipient, 2n, { gasPrice: 2_000_000_000n }));
    await waitForSuccess(await wallet.callToken("transfer", recipient, 4n));
    await assert.rejects(wallet.sendEther(thief, 1n), /no rule allows transfer of native/);
    await assert.rejects(wallet.callToken("transfer", thief, 1n), /no rule allows transfer of erc20/);
    await assert.rejects(wallet.sendEther(recipient, viem.parseEther("6")), /has 0 of 2 approvals/);
    assert.deepEqual(await fetchBalances(recipient), [ether + 3n, tokens + 4n]);
    assert.deepEqual(await fetchBalances(thief), [0n, 0n]);
  });

  test(`${name} signs a message and a permit`, async () => {
    const wallet = await createWallet();
    assert.equal(ethers.verifyMessage("Log in \u00e9", await wallet.signMessage("Log in \u00e9")), sender);
    const fields = { owner: "address", spender: "address", value: "uint256", nonce: "uint256", deadline: "uint256" };
    const types = { Permit: Object.entries(fields).map(([name, type]) => ({ name, type })) };
    const domain = { name: "Token", version: "1", chainId: foundry.id, verifyingContract: token };
    const [nonce, deadline] = [await readToken("nonces", sender), 2n ** 200n];
    const message = { owner: sender, spender: recipient, value: nonce + 1n, nonce, deadline };
    const { v, r, s } = ethers.Signature.from(await wallet.signPermit(domain, types, message));
    const relayer = wrapEthers(await connectEthers(chainUrl).getSigner());
    await waitForSuccess(await relayer.callToken("permit", sender, recipient, message.value, deadline, v, r, s));
    assert.equal(await readToken("allowance", sender, recipient), message.value);
  });
}
